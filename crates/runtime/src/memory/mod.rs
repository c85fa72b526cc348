//! Keeps the node's heap within a budget. What is allocated beyond it lies in a *swap file*, whose pages the kernel
//! writes out and drops as it needs to.
//!
//! It is done in the allocator so that nothing can be left out: tables, logs, queues, a shard that is being taken over
//! and blobs that the object store has no room for all count alike. See `journal/memory-budget.md`.

mod allocator;
mod gauge;
mod pager;
mod spare;
mod swap;
mod trimmer;

pub use allocator::{Allocator, is_swapped, swapped_bytes};
pub use gauge::{Gauge, can_spare};
pub use trimmer::HeapTrimmer;
