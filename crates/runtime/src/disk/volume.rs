//! The event loop's end of one volume. One batch is on its way at a time, and all the syncs that queue up behind it
//! share the next.
//!
//! The usual batch is a few records for the end of one file. The loop hands that to the kernel itself, which saves
//! waking a thread. Anything that might block goes to the volume's thread.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::{io, mem};

use mio::Registry;
use upwell_node::Input;
use upwell_protocol::{DiskOp, Volume};

use super::At;
use super::cached::Cached;
use super::pulse::Pulse;
use super::writer::Writer;
use crate::mailbox::{Event, Inbox, Mailbox};
use crate::os::aio::Aio;
use crate::os::threads::{ChoreThread, Chores, Priority};
use crate::{Error, os, tokens};

/// Appends wait for a sync to need them, unless there are this many bytes of them.
const HELD_LIMIT_BYTES: usize = 256 << 10;
/// The most that the loop copies and writes itself.
const OWN_WRITE_LIMIT_BYTES: usize = 64 << 10;

/// Dropping it finishes all that was asked for.
pub struct VolumeWriter {
    volume: Volume,
    cached: Cached,
    batch: Vec<DiskOp>,
    held_bytes: usize,
    due: bool,
    state: State,
    pub pulse: Pulse,
    /// Never contended, since the loop leaves it alone while the thread has a batch.
    writer: Arc<Mutex<Writer>>,
    /// `None` if the kernel or the file system does not offer it.
    aio: Option<Aio>,
    thread: ChoreThread,
    mailbox: Mailbox,
}

enum State {
    Idle,
    WithKernel { file: String, ticket: u64 },
    WithThread,
}

impl VolumeWriter {
    pub fn start(volume: Volume, folder: PathBuf, janitor: Chores, mailbox: Mailbox) -> io::Result<Self> {
        Ok(VolumeWriter {
            volume,
            cached: Cached::new(folder.clone()),
            batch: Vec::new(),
            held_bytes: 0,
            due: false,
            state: State::Idle,
            pulse: Pulse::default(),
            writer: Arc::new(Mutex::new(Writer::new(folder, janitor))),
            aio: None,
            thread: ChoreThread::start("disk", Priority::Urgent)?,
            mailbox,
        })
    }

    /// Lets the loop write for itself. It is told that a write has ended by [`tokens::LOG_WRITTEN`].
    pub fn with_own_writes(mut self, registry: &Registry) -> Self {
        let aio = Aio::new(OWN_WRITE_LIMIT_BYTES).ok();
        self.aio = aio.filter(|aio| os::watch(registry, aio, tokens::LOG_WRITTEN).is_ok());
        self
    }

    pub fn push(&mut self, op: DiskOp) -> Result<(), Error> {
        match &op {
            DiskOp::Write { file, bytes } => return self.cached.append(file.clone(), bytes),
            DiskOp::Append { bytes, .. } => self.held_bytes += bytes.len(),
            _ => self.due = true,
        }
        self.batch.push(op);
        Ok(())
    }

    /// Starts on the batch, if it is worth starting on and the last one is done.
    pub fn flush(&mut self) {
        if matches!(self.state, State::Idle) && (self.due || self.held_bytes >= HELD_LIMIT_BYTES) {
            if self.write_itself().is_none() {
                self.hand_to_thread();
            }
            (self.due, self.held_bytes) = (false, 0);
        }
    }

    /// With `None`, what is left in the batch is for the thread.
    fn write_itself(&mut self) -> Option<()> {
        let (aio, (name, ticket)) = self.aio.as_mut().zip(as_one_write(&self.batch))?;
        let mut writer = self.writer.lock().unwrap();
        let file = writer.sole_concern(&name).filter(|file| file.has_room(self.held_bytes, OWN_WRITE_LIMIT_BYTES))?;
        for op in self.batch.drain(..) {
            if let DiskOp::Append { bytes, .. } = op {
                file.append(&bytes);
            }
        }
        if let Err(error) = file.start_write(aio) {
            // Nothing was written. If the disk is at fault, the thread will find that too.
            self.aio.take_if(|_| error.kind() != io::ErrorKind::WouldBlock);
            self.batch.push(DiskOp::Sync { ticket });
            return None;
        }
        self.state = State::WithKernel { file: name, ticket };
        self.pulse.begin();
        Some(())
    }

    fn hand_to_thread(&mut self) {
        let (ops, writer, mailbox) = (mem::take(&mut self.batch), self.writer.clone(), self.mailbox.clone());
        let (volume, cached, pulse) = (self.volume, self.cached.take_unsynced(), self.pulse.clone());
        self.state = State::WithThread;
        self.thread.chores.add(move || {
            let outcome = pulse.during(|| writer.lock().unwrap().carry_out(cached, ops));
            mailbox.post(outcome.map_or_else(Event::Failed, |ticket| Event::Written { volume, ticket }));
        });
    }

    pub fn handle_kernel_done(&mut self, inbox: &mut Inbox) -> Result<(), Error> {
        let Some(outcome) = self.aio.as_mut().and_then(Aio::finish) else { return Ok(()) };
        let State::WithKernel { file, ticket } = mem::replace(&mut self.state, State::Idle) else {
            unreachable!("only a write that was started can end")
        };
        self.pulse.end();
        let mut writer = self.writer.lock().unwrap();
        let file = writer.open(file)?;
        if outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            self.batch.insert(0, DiskOp::Sync { ticket });
            self.due = true;
            return Ok(());
        }
        outcome.at(&file.path)?;
        file.finish_write();
        inbox.push(Input::Synced { volume: self.volume, ticket });
        Ok(())
    }

    /// Follows [`Event::Written`].
    pub fn handle_thread_done(&mut self, ticket: Option<u64>, inbox: &mut Inbox) {
        self.state = State::Idle;
        if let Some(ticket) = ticket {
            inbox.push(Input::Synced { volume: self.volume, ticket });
        }
    }
}

impl Drop for VolumeWriter {
    fn drop(&mut self) {
        // The kernel's write must end first, since the thread will write the same block.
        self.aio = None;
        self.hand_to_thread();
    }
}

/// The file and the ticket, if the batch only appends to one file and syncs it.
fn as_one_write(batch: &[DiskOp]) -> Option<(String, u64)> {
    let [DiskOp::Append { file: first, .. }, .., DiskOp::Sync { ticket }] = batch else { return None };
    let is_plain = |op: &DiskOp| match op {
        DiskOp::Append { file, .. } => file == first,
        DiskOp::Sync { .. } => true,
        DiskOp::Write { .. } | DiskOp::Replace { .. } | DiskOp::Remove { .. } => false,
    };
    batch.iter().all(is_plain).then(|| (first.clone(), *ticket))
}
