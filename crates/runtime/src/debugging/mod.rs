//! What a node does for someone who is debugging. All of it is done on other threads than the event loop's.

mod playback;
mod recordings;
mod sampler;
mod segments;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};

pub use playback::{Playback, PlaybackError};
pub use recordings::Recordings;
use sampler::Sampler;
use tracing::warn;
use upwell_node::Recording;
use upwell_protocol::SessionId;
use upwell_protocol::debug::{Finding, Inquiry};

use crate::Options;
use crate::blobs::{Blobs, Content};
use crate::log::Throttle;
use crate::mailbox::{Mailbox, News};
use crate::os::threads::{self, Priority};

/// Each keeps its blobs in the store until it is written. More are dropped.
const MAX_UNWRITTEN: usize = 256;

enum Order {
    Write(Box<Recording>, Vec<Arc<Content>>),
    /// Is answered once all earlier orders are done.
    Flush(mpsc::Sender<()>),
}

pub struct Debugging {
    recordings: Option<Recordings>,
    /// Its thread starts with the first failure.
    writer: Option<SyncSender<Order>>,
    writing: Option<threads::Joined>,
    sampler: Sampler,
    mailbox: Mailbox,
}

impl Debugging {
    pub fn new(options: &Options, mailbox: Mailbox) -> Self {
        let sampler = Sampler::beside(options.worker_command.first().map(PathBuf::from));
        Debugging {
            recordings: Recordings::of_node(options.dir.as_deref()),
            writer: None,
            writing: None,
            sampler,
            mailbox,
        }
    }

    pub fn keep(&mut self, recording: Box<Recording>, blobs: &Blobs) {
        let Some(contents) = recording.blobs().iter().map(|blob| blobs.get(blob.id)).collect() else { return };
        if self.writer.is_none() {
            _ = self.start_writer(blobs).inspect_err(|error| warn!("cannot keep the recordings of failures: {error}"));
        }
        if let Some(writer) = &self.writer {
            _ = writer.try_send(Order::Write(recording, contents));
        }
    }

    fn start_writer(&mut self, blobs: &Blobs) -> io::Result<()> {
        let Some(recordings) = self.recordings.clone() else { return Ok(()) };
        let ((writer, unwritten), store) = (mpsc::sync_channel(MAX_UNWRITTEN), blobs.store.clone());
        let write = move || {
            let mut complaints = Throttle::default();
            loop {
                match unwritten.recv_timeout(recordings::SWEEP_GAP) {
                    Ok(Order::Flush(done)) => {
                        _ = done.send(());
                        continue;
                    }
                    Ok(Order::Write(recording, contents)) => {
                        if let Err(error) = recordings.write(&recording, contents.iter().map(|it| store.load(it))) {
                            complaints.log(format_args!("cannot keep the recording of a failure: {error}"));
                        }
                    }
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                }
                recordings.sweep();
            }
        };
        (self.writing, self.writer) =
            (Some(threads::spawn("recordings", Priority::Normal, write)?.into()), Some(writer));
        Ok(())
    }

    /// `is_worker` says which processes may be looked into.
    pub fn inquire(&self, session: SessionId, inquiry: Inquiry, is_worker: impl Fn(u32) -> bool) {
        let (recordings, sampler, mailbox) = (self.recordings.clone(), self.sampler.clone(), self.mailbox.clone());
        let answer = move |finding: Finding| mailbox.tell(News::Found { session, finding });
        if let Inquiry::Stack { pid, .. } | Inquiry::Profile { pid, .. } = inquiry
            && !is_worker(pid)
        {
            return answer(Err(format!("its worker, with the PID {pid}, has just ended")));
        }
        let writer = self.writer.clone();
        let work = move || {
            answer(match inquiry {
                Inquiry::Recording { name, offset } => {
                    let look = || recordings.as_ref()?.piece(&name, offset);
                    // Its failure may have been told while it is still being written.
                    look()
                        .or_else(|| flush(&writer?).and_then(|()| look()))
                        .ok_or_else(|| "it has no such recording".into())
                }
                Inquiry::Jobs(_) => Err("only its core knows that".into()),
                Inquiry::SharedSegments => Ok(segments::shared_with_outsiders().into()),
                Inquiry::Stack { pid, with_locals } => sampler.stack(pid, with_locals),
                Inquiry::Profile { pid, seconds, with_native } => sampler.profile(pid, seconds, with_native),
            })
        };
        if let Err(error) = threads::spawn("inquiry", Priority::Normal, work) {
            self.mailbox.tell(News::Found { session, finding: Err(error.to_string()) });
        }
    }
}

fn flush(writer: &SyncSender<Order>) -> Option<()> {
    let (done, flushed) = mpsc::channel();
    writer.send(Order::Flush(done)).ok()?;
    flushed.recv().ok()
}
