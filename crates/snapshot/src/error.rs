use std::io;
use std::os::fd::RawFd;

use serde::{Deserialize, Serialize};

/// Why no image was made. The process goes on as it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Declined {
    #[error("process images need {0}")]
    Platform(String),
    #[error("it uses a GPU ({0}), whose state is outside the process")]
    Gpu(String),
    #[error("its thread {0:?} does not stop for signals")]
    DeafThread(String),
    #[error("its descriptor {number} ({target}) {why}")]
    Descriptor { number: RawFd, target: String, why: String },
    #[error("its mapping of {path} {why}")]
    Mapping { path: String, why: String },
    #[error("it has {0}, which an image cannot hold")]
    Holds(String),
    /// Another attempt may well succeed.
    #[error("the image could not be written: {0}")]
    Failed(String),
}

impl From<io::Error> for Declined {
    fn from(error: io::Error) -> Self {
        Declined::Failed(error.to_string())
    }
}

impl From<rustix::io::Errno> for Declined {
    fn from(error: rustix::io::Errno) -> Self {
        io::Error::from(error).into()
    }
}

/// Why an image was not restored. The process goes on as it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refused {
    #[error("the image is damaged: {0}")]
    Damaged(String),
    #[error("the image is a delta against {0}, which was not given")]
    MissingBase(String),
    #[error("this machine lacks {}", .0.join("; "))]
    Lacking(Vec<String>),
    #[error("the image could not be restored: {0}")]
    Failed(String),
}

impl From<io::Error> for Refused {
    fn from(error: io::Error) -> Self {
        Refused::Failed(error.to_string())
    }
}

impl From<rustix::io::Errno> for Refused {
    fn from(error: rustix::io::Errno) -> Self {
        io::Error::from(error).into()
    }
}
