//! A frame is its length, as four little-endian bytes, and then its encoding.

use std::io::{self, Read};

use serde::{Serialize, de::DeserializeOwned};
use upwell_protocol::codec;

use crate::Error;

pub const FRAME_LIMIT_BYTES: usize = 512 << 20;
/// How much of a blob to put in one frame.
pub const CHUNK_BYTES: usize = 256 << 10;

const HEADER_BYTES: usize = 4;
/// Enough for a call with a few small arguments, which is then encoded without growing its buffer five times.
const USUAL_FRAME_BYTES: usize = 128;
/// A reader starts with this much room, so that idle connections cost little.
const FIRST_ROOM_BYTES: usize = 4 << 10;
/// A reader grows this far when reads fill it. It grows further only for a larger frame, and shrinks afterwards.
const KEPT_ROOM_BYTES: usize = 1 << 20;

/// Appends one frame to `bytes`.
pub fn encode_into<T: Serialize>(value: &T, bytes: &mut Vec<u8>) {
    let header = bytes.len();
    bytes.extend_from_slice(&[0; HEADER_BYTES]);
    codec::encode_into(value, bytes);
    // A length that does not fit is over every reader's limit either way.
    let length = u32::try_from(bytes.len() - header - HEADER_BYTES).unwrap_or(u32::MAX);
    bytes[header..header + HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_FRAME_BYTES);
    encode_into(value, &mut bytes);
    bytes
}

/// Cuts a stream into frames. Its memory grows with the bytes that arrive, never with what a header claims.
#[derive(Debug)]
pub struct FrameReader {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    limit_bytes: usize,
    drained: bool,
}

impl Default for FrameReader {
    fn default() -> Self {
        Self::with_limit(FRAME_LIMIT_BYTES)
    }
}

impl FrameReader {
    pub fn with_limit(limit_bytes: usize) -> Self {
        FrameReader { buffer: Vec::new(), start: 0, end: 0, limit_bytes, drained: true }
    }

    /// Calls `read` once, and returns its result: zero means that the stream has ended.
    pub fn read_from(&mut self, source: &mut impl Read) -> io::Result<usize> {
        self.make_room();
        let count = source.read(&mut self.buffer[self.end..])?;
        self.end += count;
        self.drained = self.end < self.buffer.len();
        Ok(count)
    }

    /// Whether the last read left room to spare, so that another would probably find nothing.
    pub fn drained(&self) -> bool {
        self.drained
    }

    /// The next frame, if all of it is here. After an error the stream is of no further use.
    pub fn next_frame<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Error> {
        let Some((header, rest)) = self.buffer[self.start..self.end].split_first_chunk() else { return Ok(None) };
        let size_bytes = u32::from_le_bytes(*header) as usize;
        if size_bytes > self.limit_bytes {
            return Err(Error::FrameTooLarge { size_bytes, limit_bytes: self.limit_bytes });
        }
        let Some(body) = rest.get(..size_bytes) else { return Ok(None) };
        let frame = codec::decode(body)?;
        self.start += HEADER_BYTES + size_bytes;
        if self.start == self.end {
            (self.start, self.end) = (0, 0);
            self.buffer.truncate(KEPT_ROOM_BYTES);
            self.buffer.shrink_to(KEPT_ROOM_BYTES);
        }
        Ok(Some(frame))
    }

    /// Reads a blocking stream until a frame is whole.
    pub fn read_frame<T: DeserializeOwned>(&mut self, source: &mut impl Read) -> Result<T, Error> {
        loop {
            if let Some(frame) = self.next_frame()? {
                return Ok(frame);
            }
            match self.read_from(source) {
                Ok(0) => return Err(Error::Io(io::ErrorKind::UnexpectedEof.into())),
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return Err(crate::tls::name_timeout(error).into());
                }
                _ => {}
            }
        }
    }

    fn make_room(&mut self) {
        let size = self.buffer.len();
        if self.start > 0 && self.end > size / 2 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.end == size || (!self.drained && size < KEPT_ROOM_BYTES) {
            self.buffer.resize((2 * size).max(FIRST_ROOM_BYTES), 0);
            self.drained = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_come_out_whole_however_the_stream_is_cut() {
        let sent: Vec<String> = [0, 1, 5_000, 3, 3 << 20, 70].map(|size| "x".repeat(size)).into();
        let stream: Vec<u8> = sent.iter().flat_map(encode).collect();
        for piece_bytes in [3, 4_096, usize::MAX] {
            let mut reader = FrameReader::default();
            let mut received = Vec::<String>::new();
            for mut piece in stream.chunks(piece_bytes) {
                while reader.read_from(&mut piece).unwrap() > 0 {
                    received.extend(std::iter::from_fn(|| reader.next_frame::<String>().unwrap()));
                }
            }
            assert!(received == sent);
            assert!(reader.buffer.capacity() <= KEPT_ROOM_BYTES);
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_on_its_header() {
        let result = FrameReader::with_limit(100).read_frame::<String>(&mut &101u32.to_le_bytes()[..]);
        assert!(matches!(result, Err(Error::FrameTooLarge { size_bytes: 101, .. })));
    }
}
