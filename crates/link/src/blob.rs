//! A piece of a blob travels as a header and then its bytes, unframed, so that they can be read straight into place.

use std::io::{self, Read};

use upwell_protocol::{Piece, codec};

/// One byte of length, and the encoding.
pub fn encode_header(piece: &Piece) -> Vec<u8> {
    let mut bytes = vec![0];
    codec::encode_into(piece, &mut bytes);
    bytes[0] = u8::try_from(bytes.len() - 1).expect("a header is a dozen numbers");
    bytes
}

/// The piece that this returns lies within its blob.
pub fn read_header(stream: &mut impl Read) -> io::Result<Piece> {
    let (mut length, mut room) = ([0], [0; u8::MAX as usize]);
    stream.read_exact(&mut length)?;
    let bytes = &mut room[..length[0].into()];
    stream.read_exact(bytes)?;
    codec::decode(bytes).ok().filter(Piece::is_within_blob).ok_or_else(|| io::ErrorKind::InvalidData.into())
}
