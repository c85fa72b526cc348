//! Checks the log's files in rounds. Only a start reads them, so damage would otherwise build up on every copy unseen.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use tracing::warn;
use upwell_node::Input;
use upwell_store::copies::has_damage;

use crate::mailbox::{Mailbox, News};
use crate::os::threads::{self, Priority};

const ROUND_GAP: Duration = Duration::from_secs(600);
const FILE_GAP: Duration = Duration::from_secs(1);

/// Dropping it ends its thread.
pub struct LogScrubber {
    _alive: Sender<()>,
}

impl LogScrubber {
    pub fn start(folder: PathBuf, mailbox: Mailbox) -> io::Result<Self> {
        let (_alive, dropped) = mpsc::channel();
        threads::spawn("scrub", Priority::Normal, move || {
            let rest = |gap| dropped.recv_timeout(gap) == Err(RecvTimeoutError::Timeout);
            while rest(ROUND_GAP) {
                if let Some(name) = find_damage(&folder, || rest(FILE_GAP)) {
                    warn!("{} is damaged, so the log is written again", folder.join(name).display());
                    mailbox.tell(News::Input(Input::LogDamaged));
                }
            }
        })?;
        Ok(LogScrubber { _alive })
    }
}

/// Reads each file with the next, which says how much of it was synced.
fn find_damage(folder: &Path, mut may_go_on: impl FnMut() -> bool) -> Option<String> {
    let entries = fs::read_dir(folder).ok()?.flatten();
    let mut names: Vec<_> = entries.filter_map(|entry| entry.file_name().into_string().ok()).collect();
    names.sort_unstable();
    let is_damaged =
        |pair: &[String]| match pair.iter().rev().map(|name| Ok((name.clone(), read(&folder.join(name))?))).collect() {
            Ok(files) => has_damage(files),
            Err(error) => io::Error::raw_os_error(&error) == Some(libc::EIO),
        };
    let pairs = (0..names.len()).map(|first| &names[first..names.len().min(first + 2)]);
    // A read that overtakes a write sees a hole, but not twice.
    pairs.take_while(|_| may_go_on()).find(|pair| is_damaged(pair) && is_damaged(pair)).map(|pair| pair[0].clone())
}

/// From the disk itself, as far as that has the file.
pub fn read(path: &Path) -> io::Result<Bytes> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    let _ = fadvise(&file, 0, None, Advice::DontNeed);
    file.read_to_end(&mut bytes)?;
    Ok(bytes.into())
}
