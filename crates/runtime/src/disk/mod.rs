//! The node's folder, and the writing of its two volumes.

pub mod clock_note;
pub mod direct;
pub mod pulse;

mod cached;
mod first_python;
mod folder;
mod growing;
mod scrub;
mod set_aside;
mod volume;
mod watermarks;
mod writer;

use std::{io, path::Path};

pub use folder::{Folder, LOG_FOLDER, check_folder, check_format, has_record, is_vacant_folder_of, list, sync_folder};
pub use scrub::LogScrubber;
pub use set_aside::{SetAsideReview, describe_abandoned};
pub use volume::VolumeWriter;
pub use watermarks::{WatermarkFile, remove_watermarks};

use crate::Error;

/// Marks a file that is still being written. Any that is found at start-up is removed.
pub const DRAFT_SUFFIX: &str = ".draft";

/// Names the place where the disk failed.
pub trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|source| Error::Disk { path: path.to_owned(), source })
    }
}
