//! Serves one worker from a recording, over the same socket as a node would. It has no way to reach any cluster.

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::{sync::mpsc, thread};

use bytes::Bytes;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use upwell_link::frame::{self, FrameReader};
use upwell_link::unix;
use upwell_node::{Cue, Player, Recording};
use upwell_protocol::codec::{self, FIRST_FORMAT_VERSION, FORMAT_VERSION};
use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::wire::{Chunk, ClientFrame, Hello, NodeFrame};
use upwell_protocol::{BlobId, Map, NodeId, TaskId, Value};

/// A worker maps its node's memory, though nothing is lent from this.
const MEMORY_BYTES: u64 = 2 << 20;

#[derive(Debug, thiserror::Error)]
pub enum PlaybackError {
    #[error("this recording is damaged, or was made by another version of Upwell")]
    Unreadable,
    #[error("{subject} cannot be run again, since {reason}")]
    NotKept { subject: String, reason: String },
}

pub struct Playback {
    pub failed: TaskId,
    pub subject: String,
    pub node: NodeId,
    player: Player,
    blobs: Map<BlobId, Bytes>,
}

impl Playback {
    pub fn open(file: Bytes) -> Result<Self, PlaybackError> {
        let Ok((FIRST_FORMAT_VERSION..=FORMAT_VERSION, rest)) = codec::decode_first::<u32>(&file) else {
            return Err(PlaybackError::Unreadable);
        };
        let (recording, mut rest) = codec::decode_first::<Recording>(rest).map_err(|_| PlaybackError::Unreadable)?;
        let mut blobs = Map::default();
        for blob in recording.blobs() {
            let bytes = rest.split_off(..blob.size_bytes as usize).ok_or(PlaybackError::Unreadable)?;
            blobs.insert(blob.id, file.slice_ref(bytes));
        }
        let Recording { failed, subject, node, past, .. } = recording;
        let past = past.map_err(|reason| PlaybackError::NotKept { subject: subject.clone(), reason })?;
        Ok(Playback { failed, subject, node, player: Player::new(node, failed, past), blobs })
    }

    /// Returns once the worker has finished or hung up, or else with the reason why it cannot go on.
    pub fn serve(
        mut self,
        listener: &UnixListener,
        show: impl Fn(Notice),
    ) -> Result<Option<String>, upwell_link::Error> {
        let memory = memfd_create("upwell-playback", MemfdFlags::CLOEXEC).map_err(io::Error::from)?;
        ftruncate(&memory, MEMORY_BYTES).map_err(io::Error::from)?;
        let mut socket = loop {
            let (socket, _) = listener.accept()?;
            match unix::admit(&socket, memory.as_fd()) {
                Err(upwell_link::Error::OtherUser { .. }) => {}
                admitted => break admitted.map(|_| socket)?,
            }
        };
        let mut reader = FrameReader::default();
        reader.read_frame::<Hello>(&mut socket)?;
        let frames = start_writer(socket.try_clone()?);
        let mut partial: Map<BlobId, Vec<u8>> = Map::default();
        loop {
            while let Some(cue) = self.player.poll() {
                match cue {
                    Cue::Reply(reply) => self.frames_of(reply).into_iter().for_each(|frame| _ = frames.send(frame)),
                    Cue::Show(notice) => show(notice),
                    Cue::End => return Ok(socket.shutdown(Shutdown::Both).map(|()| None)?),
                    Cue::GiveUp(reason) => return Ok(Some(reason)),
                }
            }
            match reader.read_frame(&mut socket)? {
                ClientFrame::Request(request) => self.player.handle(request),
                ClientFrame::Allocate { blob, .. } => _ = frames.send(NodeFrame::Allocated { blob, offset: None }),
                ClientFrame::Chunk(Chunk { blob, size_bytes, bytes, .. }) => {
                    let so_far = partial.entry(blob).or_default();
                    so_far.extend(bytes);
                    if so_far.len() as u64 >= size_bytes {
                        self.blobs.extend(partial.remove(&blob).map(|bytes| (blob, bytes.into())));
                    }
                }
                ClientFrame::Written(_)
                | ClientFrame::Return(_)
                | ClientFrame::Goodbye
                | ClientFrame::FollowContacts => {}
            }
        }
    }

    fn frames_of(&self, reply: Reply) -> Vec<NodeFrame> {
        let blobs = reply.values().filter_map(Value::blob).filter_map(|blob| Some((blob, self.blobs.get(&blob.id)?)));
        let chunks = blobs.flat_map(|(blob, bytes)| {
            (0..bytes.len()).step_by(frame::CHUNK_BYTES).map(|at| {
                let bytes = bytes.slice(at..bytes.len().min(at + frame::CHUNK_BYTES));
                NodeFrame::Chunk(Chunk { blob: blob.id, size_bytes: blob.size_bytes, offset: at as u64, bytes })
            })
        });
        let mut frames: Vec<_> = chunks.collect();
        frames.push(NodeFrame::Reply(reply));
        frames
    }
}

/// A worker that is stopped in a debugger reads nothing, and what it has written must be shown all the same.
fn start_writer(mut socket: UnixStream) -> mpsc::Sender<NodeFrame> {
    let (sender, frames) = mpsc::channel();
    thread::spawn(move || frames.into_iter().try_for_each(|frame| socket.write_all(&frame::encode(&frame))));
    sender
}
