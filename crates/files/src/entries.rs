//! What a step's input log says of native code's use of a file. Logs hold these, so variants are only ever appended.

use serde::{Deserialize, Serialize};

/// A file's size and date.
pub type Stamp = (u64, i64);

/// What a call asked for: its number, and those of its arguments that are no addresses.
pub type Request = (i64, [u64; 3]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// A change is about to be made. The stamp is the file's, if that is there.
    Begun(Request, Option<Stamp>),
    Done(Request, Outcome),
    /// The session's own entries are at the site of its token.
    Opened {
        token: u64,
        is_new: bool,
        stamp: Stamp,
        place: Place,
    },
    /// The rest of the session is not in the input log, so a replay uses the file itself.
    Unlogged,
    /// A replay could not go on with this session, and has opened the file anew.
    Abandoned,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// An error's number is below zero.
    pub result: i64,
    /// Of the descriptor, afterwards.
    pub position: u64,
    /// What the kernel wrote to the caller's memory.
    pub output: Output,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Output {
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The ID of an object in the store.
    Kept(String),
}

impl Default for Output {
    fn default() -> Self {
        Output::Bytes(Vec::new())
    }
}

/// Enough to tell whether a later attempt has the same disk. Files and folders are known by their inodes and births.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Place {
    pub file: (u64, u64),
    pub folder: (u64, u64),
    /// Of the machine, or 0 if the disk is a server's.
    pub boot: u64,
}

impl Entry {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector has room")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
