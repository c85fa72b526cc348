//! Seeds for what only the runtime and real clients say, which the simulator does not have.

use bytes::Bytes;
use upwell_client::Outgoing;
use upwell_fuzz::{stored::peer, tls, wire};
use upwell_link::blob::encode_header;
use upwell_link::frame;
use upwell_protocol::watch::{Account, Observation, Usage};
use upwell_protocol::wire::{Chunk, ClientFrame, Hello, NodeFrame};
use upwell_protocol::{
    BlobId, Command, Counts, Duration, Generation, ObjectId, PartialBlob, Peer, Piece, Status, codec::encode,
};

use crate::Seeds;

/// Python's pickle of `a = [1, 2.5, "x", b"y", {"k": (None, True)}, {7}, range(3)]`, after `a.append(a)`.
const PICKLE: &[u8] = b"\x80\x05\x95J\x00\x00\x00\x00\x00\x00\x00]\x94(K\x01G@\x04\x00\x00\x00\x00\x00\x00\x8c\
    \x01x\x94C\x01y\x94}\x94\x8c\x01k\x94N\x88\x86\x94s\x8f\x94(K\x07\x90\x8c\x08builtins\x94\
    \x8c\x05range\x94\x93\x94K\x00K\x03K\x01\x87\x94R\x94h\x00e.";

pub fn add(seeds: &mut Seeds) {
    let blob = ObjectId::from_bytes([1; ObjectId::BYTES]).task.blob();
    add_frames(blob, seeds);
    add_handshake(seeds);
    let of = PartialBlob { download: 7, blob, generation: Generation(3) };
    for range in [0..0, 1 << 20..2 << 20] {
        let piece = Piece {
            read: 1,
            of,
            range,
            size_bytes: 9 << 20,
            purpose: Default::default(),
            held: Duration::ZERO,
            window_bytes: 4 << 20,
        };
        seeds.add("blob", &[&encode_header(&piece)]);
    }
    for buffers in [vec![], vec![&b"one"[..], b"two"]] {
        seeds.add("payload", &[&Outgoing { buffers, ..Outgoing::plain(PICKLE) }.to_bytes()]);
    }
    let stream = [0, 3, 5_000, 70].map(|size| frame::encode(&Bytes::from(vec![1; size])));
    seeds.add("frames", &[&[9], &stream.concat()]);
    let request = format!("GET /api/explain/{blob}?a=b HTTP/1.1\r\nHost: upwell\r\nAuthorization: Bearer 0f\r\n\r\n");
    seeds.add("http", &[request.as_bytes()]);
    for input in (0..100).map(crate::noise) {
        seeds.add("requests", &[&input]);
        seeds.add("letters", &[&input]);
    }
    seeds.add("damage", &[&[0, 9, 0, 3, 0, 0, 5, 0, 0].repeat(6)]);
}

fn add_frames(blob: BlobId, seeds: &mut Seeds) {
    let hellos = [
        Hello::Node(peer()),
        Hello::Driver { resume: Some(blob.task.caller) },
        Hello::Status { view_after: 3 },
        Hello::Command(Command::Drain),
        Hello::Watch(Box::default()),
    ];
    hellos.iter().for_each(|hello| seeds.add("wire", &[&[wire::HELLO], &encode(hello)]));

    let chunk = Chunk { blob, size_bytes: 9, offset: 3, bytes: "abc".into() };
    seeds.add("wire", &[&[wire::CLIENT_FRAME], &encode(&ClientFrame::Chunk(chunk))]);

    let Peer { node, incarnation, .. } = peer();
    let status =
        Status { node, view: None, leader: None, ready: true, awaited: None, disk: None, counts: Counts::default() };
    let observation = Observation { status, incarnation, usage: Usage::default(), account: Account::default() };
    seeds.add("wire", &[&[wire::NODE_FRAME], &encode(&NodeFrame::Observation(observation.into()))]);
}

/// What each side sends first. Only a stranger's hello to a server can be replayed without an error.
fn add_handshake(seeds: &mut Seeds) {
    let (mut hello, mut answer, mut server) = (Vec::new(), Vec::new(), tls().accept());
    tls().connect().write_tls(&mut hello).unwrap();
    server.read_tls(&mut &hello[..]).unwrap();
    server.process_new_packets().unwrap();
    server.write_tls(&mut answer).unwrap();
    seeds.add("handshake", &[&[0], &hello]);
    seeds.add("handshake", &[&[0], &hello[..hello.len() / 2]]);
    seeds.add("handshake", &[&[1], &answer]);
}
