//! What a program hands to a session and gets back: payloads, their digests, refs, and recipes for submissions.

mod abandoned;
pub mod digest;
pub mod filling;
pub mod lease;
pub mod payload;
pub mod recipe;
