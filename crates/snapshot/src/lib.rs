//! Images of a whole process, taken from inside it and restored in another, on this machine or a like one, without
//! privileges.
//!
//! [`capture`] stops the other threads, forks, and lets them go. The child writes the image while the process runs on.
//! [`restore`] replaces the calling process's memory with an image's, and there `capture` returns a second time. What
//! cannot be brought back exactly is [`Declined`] by name, and an image that does not fit a machine is [`Refused`].
//!
//! | Module | What it does |
//! |---|---|
//! | `capture` | The pause, and the child that writes |
//! | `restore` | Builds the new address space beside the old, and switches to it |
//! | `image` | The format: content-addressed pages, and what a machine needs |
//! | `threads`, `process`, `descriptors` | What the kernel keeps outside memory, and how it is made again |
//! | `arch` | The only code that knows the processor |

mod arch;
mod capture;
mod descriptors;
mod error;
mod image;
mod maps;
mod process;
mod restore;
mod sys;
mod threads;

pub use capture::{Captured, Options, Resumed, Writer, Written, capture};
pub use error::{Declined, Refused};
pub use image::{ImageId, Index, Requirements, Spares};
pub use restore::{Trial, restore, try_restore};
pub use threads::ON_RESTORED_THREAD;
