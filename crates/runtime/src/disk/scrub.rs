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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use upwell_protocol::*;
    use upwell_store::copies::{Copies, Event, Limits};

    use super::*;

    /// Writes the log of a lone primary, in several files.
    fn write_log(folder: &Path) {
        let me = Peer { node: NodeId(0), incarnation: Incarnation(0), address: ([127, 0, 0, 1], 1).into() };
        let limits = Limits { segment_bytes: 1_000, ..Limits::default() };
        let mut copies = Copies::with_limits(me, Files::new(), &[], Time(0), limits);
        let config = ShardConfig { epoch: Epoch(1), primary: Some(me), ..ShardConfig::default() };
        let view = View {
            version: 1,
            cluster_config: ClusterConfig { durability: Durability::Disk, copies: 1, retention_s: 0, boot: None },
            registry: ShardId(0),
            members: Default::default(),
            shards: [(ShardId(0), Arc::new(config))].into_iter().collect(),
            voters: Vec::new(),
            schedulers: Vec::new(),
        };
        copies.handle_view(Time(0), &Arc::new(view));
        for _ in 0..10 {
            let mut events = Vec::new();
            copies.append(ShardId(0), &[7u8; 300][..].to_vec());
            copies.flush(Time(0), ShardId(0));
            copies.poll(Time(0), &mut events);
            for event in events {
                match event {
                    Event::Disk(DiskOp::Append { file, bytes }) => {
                        let before = fs::read(folder.join(&file)).unwrap_or_default();
                        fs::write(folder.join(file), [&before, &bytes[..]].concat()).unwrap();
                    }
                    Event::Disk(DiskOp::Sync { ticket }) => copies.handle_synced(Time(0), ticket),
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn a_bad_byte_is_found_even_in_the_last_frame_of_a_file() {
        let folder = tempfile::tempdir().unwrap();
        write_log(folder.path());
        assert_eq!(find_damage(folder.path(), || true), None);
        let path = folder.path().join("0000000001.wal");
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_eq!(find_damage(folder.path(), || true).as_deref(), Some("0000000001.wal"));
    }
}
