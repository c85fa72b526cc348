//! Each test captures a fork of the test process, and restores it in another.

#![cfg(all(target_arch = "x86_64", target_env = "gnu"))]

mod descriptors;
mod format;
mod kernel_objects;
mod memory;
mod output_snapshots;
mod sockets;
mod support;
mod threads;
mod trees;

#[global_allocator]
static ALLOCATOR: upwell_snapshot::Allocator<std::alloc::System> = upwell_snapshot::Allocator(std::alloc::System);
