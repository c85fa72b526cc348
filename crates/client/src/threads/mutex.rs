//! The lock for a field. It cannot be a static, which a fork or a hook would reach: see [`upwell_interpose::Global`].

#![allow(clippy::disallowed_types, reason = "this is built on it")]

use std::ops::Deref;

/// Whatever has one must keep forks away from it, by a `Birthplace` or by the interpreter's lock.
#[derive(Debug, Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Mutex(value.into())
    }
}

impl<T> Deref for Mutex<T> {
    type Target = parking_lot::Mutex<T>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
