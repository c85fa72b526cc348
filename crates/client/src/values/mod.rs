//! What a program hands to a session and gets back: payloads, their digests, refs, and templates for submissions.

mod abandoned;
pub mod digest;
pub mod filling;
pub mod lease;
pub mod payload;
pub mod template;
