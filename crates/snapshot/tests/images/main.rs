//! Each test captures a fork of the test process, and restores it in another.

#![cfg(all(target_arch = "x86_64", target_env = "gnu"))]

mod descriptors;
mod format;
mod memory;
mod support;
mod threads;
