//! Keeps the node's heap within a budget. What is allocated beyond it lies in a *swap file*, of which only the pages
//! that were loaded last are in memory.
//!
//! It is done in the allocator so that nothing can be left out: tables, logs, queues, a shard that is being taken over
//! and blobs that the object store has no room for all count alike. See `journal/memory-budget.md`.

mod allocator;
mod gauge;
mod pager;
mod pages;
mod spare;
mod swap;
mod trimmer;

pub use allocator::{Allocator, is_swapped, swapped_bytes};
pub use gauge::{Gauge, PeakUsage, can_spare};
pub use pages::{Pages, Pin};
pub use trimmer::HeapTrimmer;
