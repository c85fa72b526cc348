//! Images of a whole process, taken from inside it and restored in another, on this machine or a like one, without
//! privileges.
//!
//! [`capture`] stops the other threads, forks, and lets them go. The child writes the image while the process runs on.
//! [`restore`] replaces the calling process's memory with an image's, and there `capture` returns a second time. What
//! cannot be brought back exactly is [`Declined`] by name, and an image that does not fit a machine is [`Refused`].
//!
//! A [`OutputSnapshotter`] goes on from an image with a chain of small deltas, at the end of which a process is
//! restored alike.
//!
//! | Module | What it does |
//! |---|---|
//! | `pause` | The moment at which memory is copied, and to which a restored process comes back |
//! | `capture` | The child that writes an image |
//! | `output_snapshot` | Finds what has changed since the last output snapshot |
//! | `restore` | Builds the new address space beside the old, and switches to it |
//! | `image` | The format: content-addressed pages, deltas, and what a machine needs |
//! | `threads`, `process`, `posix_timers`, `descriptors` | What the kernel keeps outside memory, and how it is made again |
//! | `tree` | The same for the process's descendants, from outside them |
//! | `arch` | The only code that knows the processor |

mod arch;
mod capture;
mod descriptors;
mod error;
mod image;
mod maps;
mod output_snapshot;
mod pause;
mod posix_timers;
mod process;
mod restore;
mod stored_path;
mod sys;
mod threads;
mod tree;

pub use capture::{Captured, Options, Resumed, Writer, Written, capture};
pub use descriptors::{WatchedWrite, note_watched};
pub use error::{Declined, Refused};
pub use image::delta::links_of;
pub use image::{Chain, ImageId, Index, LibraryCache, Requirements};
pub use output_snapshot::arena::Allocator;
pub use output_snapshot::watch::Tracking;
pub use output_snapshot::{Delta, Figures, OutputSnapshot, OutputSnapshotter};
pub use pause::{ON_RESTORE, incarnation, take_turn};
pub use posix_timers::VALUE_OF_ENGINES_TIMERS;
pub use restore::{Trial, restore, try_restore};
pub use sys::faults_of_other_children;
pub use threads::{ON_RESTORED_THREAD, RESUME_WAIT, ids as thread_ids};
pub use tree::{
    Hold, ids, mark_change, release_children, remapping,
    supervisor::{SUPERVISOR, Supervisor},
};
