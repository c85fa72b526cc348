//! One volume's thread. All the syncs that queue up behind one `fdatasync` share the next.

use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, mem};

use upwell_node::Input;
use upwell_protocol::{DiskOp, Map, Volume};

use super::direct::{self, BLOCK_BYTES};
use super::{At, folder, sync_folder};
use crate::Error;
use crate::mailbox::{Event, Mailbox};
use crate::os::threads::{self, Chores, Joined, Priority};

/// Appends wait for a sync to need them, unless there are this many bytes of them.
const HELD_LIMIT_BYTES: usize = 256 << 10;
/// A file grows by this many zeros at a time. A sync of blocks that a file already has needs no journal commit.
const GROWTH_BYTES: u64 = 128 << 10;

/// The event loop's end. Dropping it finishes all that was asked for.
pub struct VolumeWriter {
    batch: Vec<DiskOp>,
    held_bytes: usize,
    due: bool,
    batches: Sender<Vec<DiskOp>>,
    _thread: Joined,
}

impl VolumeWriter {
    pub fn start(volume: Volume, folder: PathBuf, janitor: Chores, mailbox: Mailbox) -> io::Result<Self> {
        let (batches, queue) = mpsc::channel();
        let mut writer = Writer { volume, folder, janitor, mailbox, files: Map::default(), renamed: false };
        let thread = threads::spawn("disk", Priority::Urgent, move || {
            if let Err(error) = writer.run(queue) {
                writer.mailbox.post(Event::Failed(error));
            }
        })?;
        Ok(VolumeWriter { batch: Vec::new(), held_bytes: 0, due: false, batches, _thread: thread.into() })
    }

    pub fn push(&mut self, op: DiskOp) {
        match &op {
            DiskOp::Append { bytes, .. } => self.held_bytes += bytes.len(),
            _ => self.due = true,
        }
        self.batch.push(op);
    }

    /// Wakes the thread, if it has anything worth waking for.
    pub fn flush(&mut self) {
        if self.due || self.held_bytes >= HELD_LIMIT_BYTES {
            (self.due, self.held_bytes) = (false, 0);
            // A thread that has stopped has said why.
            let _ = self.batches.send(mem::take(&mut self.batch));
        }
    }
}

impl Drop for VolumeWriter {
    fn drop(&mut self) {
        self.due = true;
        self.flush();
    }
}

struct Writer {
    volume: Volume,
    folder: PathBuf,
    janitor: Chores,
    mailbox: Mailbox,
    files: Map<String, Growing>,
    /// The folder's names have changed since it was last synced.
    renamed: bool,
}

impl Writer {
    fn run(&mut self, queue: Receiver<Vec<DiskOp>>) -> Result<(), Error> {
        while let Ok(mut ops) = queue.recv() {
            ops.extend(queue.try_iter().flatten());
            let mut ticket = None;
            for op in ops {
                match op {
                    DiskOp::Append { file, bytes } => self.open(file)?.append(&bytes),
                    DiskOp::Sync { ticket: latest } => ticket = ticket.max(Some(latest)),
                    // An earlier sync must last even if only a part of what follows it does, so it goes first.
                    DiskOp::Replace { file, bytes } => {
                        self.commit(ticket.take())?;
                        self.retire(&file, |path| folder::replace(path, &bytes))?;
                    }
                    DiskOp::Remove { file } => {
                        self.commit(ticket.take())?;
                        self.retire(&file, remove_if_present)?;
                    }
                }
            }
            self.commit(ticket)?;
        }
        Ok(())
    }

    fn open(&mut self, name: String) -> Result<&mut Growing, Error> {
        Ok(match self.files.entry(name) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.renamed = true;
                let path = self.folder.join(entry.key());
                entry.insert(Growing::open(path.clone()).at(&path)?)
            }
        })
    }

    /// Takes a name away from its file. Freeing the blocks is slow, and falls to whoever closes the file last.
    fn retire(&mut self, name: &str, unlink: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), Error> {
        let path = self.folder.join(name);
        let old = self.files.remove(name).map(|growing| growing.file).or_else(|| File::open(&path).ok());
        unlink(&path).at(&path)?;
        self.renamed = true;
        self.janitor.add(move || drop(old));
        Ok(())
    }

    /// Writes what has been appended and, given a ticket, makes everything last.
    fn commit(&mut self, ticket: Option<u64>) -> Result<(), Error> {
        for file in self.files.values_mut() {
            file.write().at(&file.path)?;
        }
        let Some(ticket) = ticket else { return Ok(()) };
        for file in self.files.values_mut() {
            file.sync().at(&file.path)?;
        }
        if mem::take(&mut self.renamed) {
            sync_folder(&self.folder).at(&self.folder)?;
        }
        self.mailbox.tell(Input::Synced { volume: self.volume, ticket });
        Ok(())
    }
}

fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A file that is being appended to.
struct Growing {
    path: PathBuf,
    file: File,
    /// The contents from `tail_offset` on: the last, partial block and whatever is unwritten.
    tail: Vec<u8>,
    tail_offset: u64,
    /// Counts the zeros too.
    size_bytes: u64,
    unwritten: bool,
    unsynced: bool,
}

impl Growing {
    /// The file is new, unless a replacement made it.
    fn open(path: PathBuf) -> io::Result<Self> {
        let file = direct::open(&path)?;
        let tail = fs::read(&path)?;
        let size_bytes = tail.len() as u64;
        let mut growing = Growing { path, file, tail, tail_offset: 0, size_bytes, unwritten: false, unsynced: false };
        growing.forget_whole_blocks();
        Ok(growing)
    }

    fn append(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(bytes);
        self.unwritten = true;
    }

    fn write(&mut self) -> io::Result<()> {
        if mem::take(&mut self.unwritten) {
            let mut end = direct::whole_blocks(self.tail_offset + self.tail.len() as u64);
            if end > self.size_bytes {
                end += GROWTH_BYTES;
                self.size_bytes = end;
            }
            direct::write(&self.file, self.tail_offset, end, [&self.tail, &[]])?;
            self.unsynced = true;
            self.forget_whole_blocks();
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        if mem::take(&mut self.unsynced) { self.file.sync_data() } else { Ok(()) }
    }

    fn forget_whole_blocks(&mut self) {
        let whole_bytes = self.tail.len() - self.tail.len() % BLOCK_BYTES;
        self.tail.drain(..whole_bytes);
        self.tail.shrink_to(HELD_LIMIT_BYTES);
        self.tail_offset += whole_bytes as u64;
    }
}
