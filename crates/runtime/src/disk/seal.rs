//! A file that shows whether a node's folder is a copy, or was copied while the node was down.
//!
//! Its time of change is set to that of its birth, which no copy shares. Its time of access is set to zero, and whoever
//! reads it moves that on. A snapshot of the device shows in neither, nor does a reading under `noatime`.

use std::fs::{self, File, FileTimes};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use upwell_protocol::{Duration, Time};

use crate::os::threads::Chores;

pub const SEAL_FILE: &str = "seal";
const RENEWAL_GAP: Duration = Duration::from_secs(2);

pub struct Seal {
    path: PathBuf,
    renew_at: Time,
}

impl Seal {
    pub fn of(folder: &Path) -> Self {
        Seal { path: folder.join(SEAL_FILE), renew_at: Time::default() }
    }

    pub fn is_intact(&self) -> bool {
        is_intact(&self.path)
    }

    /// For a node that is a member, so that no copy of its folder has taken its place. A backup is then forgiven.
    pub fn renew(&mut self, now: Time, chores: impl FnOnce() -> Chores) {
        if now >= self.renew_at {
            self.renew_at = now + RENEWAL_GAP;
            let path = self.path.clone();
            // Without a seal the voters only wait for each other.
            chores().add(move || drop((!is_intact(&path)).then(|| write(&path))));
        }
    }
}

fn is_intact(path: &Path) -> bool {
    let judge = |found: fs::Metadata| Ok(found.accessed()? == UNIX_EPOCH && found.modified()? == found.created()?);
    fs::metadata(path).and_then(judge).unwrap_or(false)
}

fn write(path: &Path) -> io::Result<()> {
    // With a new birth, so that an incremental copy does not skip it.
    let _ = fs::remove_file(path);
    let mut file = File::create_new(path)?;
    // An empty file can be copied without being read.
    file.write_all(b"\n")?;
    file.set_times(FileTimes::new().set_accessed(UNIX_EPOCH).set_modified(file.metadata()?.created()?))
}

#[cfg(test)]
mod tests {
    use std::{process::Command, thread};

    use super::*;

    #[test]
    fn a_copy_breaks_the_seals_of_both_folders_and_a_new_name_breaks_none() {
        let dir = tempfile::tempdir().unwrap();
        let [first, renamed, copy] = ["first", "renamed", "copy"].map(|name| dir.path().join(name));
        fs::create_dir(&first).unwrap();
        assert!(!Seal::of(&first).is_intact());
        write(&Seal::of(&first).path).unwrap();
        fs::rename(&first, &renamed).unwrap();
        assert!(Seal::of(&renamed).is_intact());
        // Files are dated by the kernel's ticks.
        thread::sleep(Duration::from_millis(20));
        assert!(Command::new("cp").arg("-a").args([&renamed, &copy]).status().unwrap().success());
        assert!(!Seal::of(&renamed).is_intact() && !Seal::of(&copy).is_intact());
    }
}
