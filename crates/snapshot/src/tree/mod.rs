//! The descendants of a process, which its images and output snapshots hold too. Each is a *member* of its *tree*.
//!
//! A member may run any program, so it is stopped and asked about itself by `ptrace`. It has a *slot*, and its regions
//! and pages are stored as though they lay that far beyond the process's own addresses. Its descriptors are borrowed
//! for the pause, and described with the process's own. So deltas, references and channels need to know little of it.

mod borrowing;
mod copies;
mod description;
pub mod ids;
mod locks;
mod questions;
pub mod remapping;
mod revival;
mod segments;
mod sequels;
mod sleeps;
mod status;
mod stopping;
pub mod supervisor;
mod timers;
mod tracee;
mod translation;

use std::ops::Range;
use std::os::fd::RawFd;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use self::copies::{Copies, end_copies};
pub use self::locks::mark_change;
pub use self::revival::{Revival, release_children};
pub use self::segments::Segment;
pub use self::stopping::{Living, Tree};
use crate::arch::Registers;
use crate::process::{Bounds, SignalAction};

const SLOT_BITS: u32 = 48;

/// Where the memory of the member with this slot is stored. The process itself has the slot 0.
pub fn addresses_of(slot: usize) -> Range<usize> {
    slot << SLOT_BITS..(slot + 1) << SLOT_BITS
}

/// One comes after its parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub slot: usize,
    id: i32,
    /// Its first ID, if it has been restored before.
    known_as: i32,
    /// Tells it from a later process with its ID.
    started_ticks: u64,
    /// The process's own ID, for one that has lost its parent.
    parent: i32,
    is_orphan: bool,
    group: i32,
    session: i32,
    #[serde(rename = "is_held")]
    hold: Hold,
    #[serde(rename = "life")]
    run_state: RunState,
}

/// Whether a member stands still once it is restored. The first two are stored as a `bool` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Hold {
    #[default]
    None,
    /// Until the main thread calls [`release_children`].
    Traced,
    /// Until any thread calls [`remapping::remap`].
    Parked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum RunState {
    /// Nobody has waited for this status yet.
    Ended(i32),
    Running(Box<State>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct State {
    pub bounds: Bounds,
    pub vdso: Range<usize>,
    pub descriptors: Vec<Held>,
    /// The first is its main thread.
    threads: Vec<Thread>,
    /// None if it has been removed.
    #[serde(with = "crate::stored_path")]
    directory: Option<PathBuf>,
    umask: u32,
    /// Of the signals whose actions are not the defaults.
    actions: Vec<(i32, SignalAction)>,
    pending_signals: u64,
    timers: [[i64; 4]; 3],
    /// Those that differ from the process's.
    limits: Vec<(u32, [u64; 2])>,
    niceness: i32,
    has_optional_registers: bool,
    stopped_ns: i64,
    is_supervised: bool,
    locks: Vec<locks::Lock>,
    posix_timers: Vec<timers::Timer>,
    /// If it leads a session that has a terminal: the process's descriptor for the master, and the foreground group.
    terminal: Option<(RawFd, i32)>,
}

/// A member's descriptor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Held {
    pub number: RawFd,
    pub closes_on_exec: bool,
    /// The process's descriptor for the same open file.
    pub original: RawFd,
    /// Whether the process had borrowed that from this member.
    pub is_lent: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Thread {
    id: i32,
    name: Vec<u8>,
    registers: Registers,
    vector_registers: Vec<u8>,
    mask: u64,
    pending_signals: u64,
    id_address: usize,
    robust_list: [usize; 2],
    signal_stack: [usize; 3],
    /// The area, its size and its signature.
    rseq: [usize; 3],
    parent_death_signal: i32,
}

impl Member {
    pub fn state(&self) -> Option<&State> {
        match &self.run_state {
            RunState::Running(state) => Some(state),
            RunState::Ended(_) => None,
        }
    }

    pub fn descriptors(&self) -> &[Held] {
        self.state().map_or(&[], |state| &state.descriptors)
    }
}
