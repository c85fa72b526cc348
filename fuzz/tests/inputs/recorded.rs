//! Seeds from simulated runs with faults: what real nodes said, and what they wrote to their disks.

use std::{cell::RefCell, collections::BTreeMap, ops::Range, rc::Rc};

use bytes::Bytes;
use upwell_fuzz::{log, stored, wire};
use upwell_node::{Input, Output};
use upwell_protocol::codec::{self, encode};
use upwell_protocol::wire::{ClientFrame, NodeFrame};
use upwell_protocol::{DiskOp, Files, Message, Volume};
use upwell_sim::{HostId, Passage, Trace, run_seed};
use upwell_store::copies::read_logs;

use crate::{MAX_SEED_BYTES, Seeds};

pub fn seeds(runs: Range<u64>) -> Seeds {
    let seeds = Rc::new(RefCell::new(Seeds::default()));
    for run in runs {
        let (shared, mut logs) = (seeds.clone(), BTreeMap::<HostId, Files>::new());
        let tap = move |host, passage: Passage| match passage {
            Passage::In(input) => note_input(input, &mut shared.borrow_mut()),
            Passage::Out(output) => note_output(output, logs.entry(host).or_default(), &mut shared.borrow_mut()),
        };
        for status in run_seed(run, Trace::tapped(Box::new(tap))).simulation.statuses() {
            let frame = NodeFrame::Status { status: status.into(), socket: "upwell".into() };
            seeds.borrow_mut().add("wire", &[&[wire::NODE_FRAME], &encode(&frame)]);
        }
    }
    seeds.take()
}

fn note_input(input: &Input, seeds: &mut Seeds) {
    match input {
        Input::Message { message, .. } => {
            seeds.add("wire", &[&[wire::MESSAGE], &encode(message)]);
            if let Message::MessageBatch(message_batch) = message {
                message_batch
                    .shard_messages
                    .iter()
                    .for_each(|shard_message| seeds.add("records", &[&[stored::SHARD_MESSAGE], shard_message]));
            }
        }
        Input::Request { request, .. } => {
            let frame = ClientFrame::Request(request.clone());
            seeds.add("wire", &[&[wire::CLIENT_FRAME], &encode(&frame)]);
        }
        _ => {}
    }
}

fn note_output(output: &Output, files: &mut Files, seeds: &mut Seeds) {
    match output {
        Output::Reply { reply, .. } => {
            seeds.add("wire", &[&[wire::NODE_FRAME], &encode(&NodeFrame::Reply(reply.clone()))]);
        }
        Output::Disk(Volume::Coordinator, DiskOp::Replace { bytes, .. }) => {
            let (_checksum, body): (u64, Bytes) = codec::decode(bytes).unwrap();
            seeds.add("voter", &[&body]);
        }
        Output::Disk(Volume::Log, DiskOp::Append { file, bytes }) => {
            let file = files.entry(file.clone()).or_default();
            if file.len() <= MAX_SEED_BYTES {
                *file = [&file[..], bytes].concat().into();
                note_log(files, seeds);
            }
        }
        Output::Disk(Volume::Log, DiskOp::Remove { file }) => _ = files.remove(file),
        _ => {}
    }
}

fn note_log(files: &Files, seeds: &mut Seeds) {
    if files.values().map(Bytes::len).sum::<usize>() > MAX_SEED_BYTES {
        return;
    }
    log::seed(files).iter().for_each(|seed| seeds.add("log", &[seed]));
    for contents in read_logs(files.clone()).values() {
        contents.snapshot.iter().for_each(|snapshot| seeds.add("records", &[&[stored::SNAPSHOT], snapshot]));
        contents.batches.iter().for_each(|batch| seeds.add("records", &[&[stored::BATCH], batch]));
    }
}
