//! The record of a run: always a hash, and on request a story.

use std::fmt::{self, Write};

use upwell_node::{Input, Output};
use upwell_protocol::Time;

use crate::context::HostId;
use crate::rng::mix;

const LINE_LIMIT_BYTES: usize = 420;

/// How much of a run is told. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Nothing,
    /// Faults, and the incarnations of nodes and drivers.
    Faults,
    /// Requests, replies and blobs.
    Sessions,
    /// Messages between nodes, and disks.
    Everything,
}

#[derive(Clone, Copy)]
pub enum Passage<'a> {
    In(&'a Input),
    Out(&'a Output),
}

/// Is shown all that each node hears and does.
pub type Tap = Box<dyn FnMut(HostId, Passage)>;

pub struct Trace {
    detail: Detail,
    hash: u64,
    story: String,
    tap: Option<Tap>,
}

impl From<Detail> for Trace {
    fn from(detail: Detail) -> Self {
        Trace::new(detail)
    }
}

impl Trace {
    pub fn new(detail: Detail) -> Self {
        Trace { detail, hash: 0, story: String::new(), tap: None }
    }

    pub fn tapped(tap: Tap) -> Self {
        Trace { tap: Some(tap), ..Trace::new(Detail::Nothing) }
    }

    /// Two runs with equal hashes had the same events at the same times, and sent the same bytes.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    pub fn story(&self) -> &str {
        &self.story
    }

    pub(crate) fn absorb(&mut self, word: u64) {
        self.hash = mix(self.hash, word);
    }

    pub(crate) fn show(&mut self, host: HostId, passage: Passage) {
        if let Some(tap) = &mut self.tap {
            tap(host, passage);
        }
    }

    pub(crate) fn tell(&mut self, detail: Detail, now: Time, what: fmt::Arguments) {
        if detail <= self.detail {
            let line = what.to_string();
            let line = &line[..line.floor_char_boundary(LINE_LIMIT_BYTES)];
            writeln!(self.story, "{:4}.{:06} {line}", now.0 / 1_000_000, now.0 % 1_000_000).expect("a string has room");
        }
    }
}
