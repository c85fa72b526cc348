//! Reads a stream that is in pieces.

use std::borrow::Cow;

pub(super) struct Input<'a> {
    piece: &'a [u8],
    rest: &'a [&'a [u8]],
}

impl<'a> Input<'a> {
    pub fn new(stream: &'a [&'a [u8]]) -> Self {
        Input { piece: &[], rest: stream }
    }

    #[inline]
    pub fn take(&mut self, size_bytes: usize) -> Option<Cow<'a, [u8]>> {
        while self.piece.is_empty() && size_bytes > 0 {
            self.piece = self.rest.split_off_first()?;
        }
        match self.piece.split_off(..size_bytes) {
            Some(bytes) => Some(Cow::Borrowed(bytes)),
            None => self.gather(size_bytes).map(Cow::Owned),
        }
    }

    #[cold]
    fn gather(&mut self, size_bytes: usize) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        while bytes.len() + self.piece.len() < size_bytes {
            bytes.extend_from_slice(self.piece);
            self.piece = self.rest.split_off_first()?;
        }
        bytes.extend_from_slice(self.piece.split_off(..size_bytes - bytes.len())?);
        Some(bytes)
    }

    #[inline]
    pub fn number(&mut self, size_bytes: usize) -> Option<usize> {
        Some(self.take(size_bytes)?.iter().rev().fold(0, |number, byte| number << 8 | usize::from(*byte)))
    }
}
