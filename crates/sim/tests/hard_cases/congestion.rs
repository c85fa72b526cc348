//! Large values on links that are full.

use std::cell::RefCell;
use std::rc::Rc;

use upwell_node::{Input, Output};
use upwell_protocol::{Duration, Map, Message, NodeId, Placement, Purpose, Set, ShardId};
use upwell_sim::workload::{BLOB_BYTES, Function, Instruction, Instruction::*, Library};
use upwell_sim::{
    Bottleneck, Congestion, Fault, HostId, Passage, Promise, Setup, Simulation, Trace, finish_work, host_at,
};

use crate::{AWAY, GO_AWAY, HOME, Outcome, PAUSE, TIMEOUT, TIMINGS, destroy, late_submission};

const MACHINES: usize = 6;
/// A blob takes nearly a second.
const MBIT: u64 = 10;

#[derive(Default)]
struct Traffic {
    /// By sender and receiver.
    bytes: Map<(HostId, HostId), u64>,
    arrived_bytes: Map<HostId, u64>,
    relayed_early_bytes: u64,
    purposes: Set<Purpose>,
    /// How often each shard message has been sent.
    shard_messages: Map<(ShardId, ShardId, u64), u32>,
}

impl Traffic {
    fn note(&mut self, host: HostId, passage: Passage) {
        match passage {
            Passage::In(Input::PieceArrived(piece)) => {
                *self.arrived_bytes.entry(host).or_default() += piece.length_bytes()
            }
            Passage::Out(Output::SendPiece { to, from, piece, .. }) => {
                let bytes = piece.range.end.min(BLOB_BYTES) - piece.range.start;
                *self.bytes.entry((host, host_at(*to))).or_default() += bytes;
                self.purposes.insert(piece.purpose);
                self.relayed_early_bytes += if from.is_some() { bytes } else { 0 };
            }
            Passage::Out(Output::Send { message: Message::MessageBatch(message_batch), .. }) => {
                for number in (message_batch.first..).take(message_batch.shard_messages.len()) {
                    *self.shard_messages.entry((message_batch.from, message_batch.to, number)).or_default() += 1;
                }
            }
            _ => {}
        }
    }

    fn between(&self, picks: impl Fn(HostId, HostId) -> bool) -> u64 {
        self.bytes.iter().filter(|((from, to), _)| picks(*from, *to)).map(|(_, bytes)| bytes).sum()
    }

    fn arrived_at(&self, host: HostId) -> u64 {
        self.arrived_bytes.get(&host).copied().unwrap_or(0)
    }
}

/// Each machine has two nodes, and every link is narrow.
fn stage(
    queue: Duration,
    write: impl Fn(&mut Library) -> Vec<Instruction>,
    play: impl Fn(&mut Simulation, &RefCell<Traffic>) -> Outcome,
) {
    for seed in 0..TIMINGS {
        let (mut library, traffic) = (Library::default(), Rc::<RefCell<Traffic>>::default());
        let body = write(&mut library);
        let script = library.add(Function::of(body));
        let mut setup = Setup::plain(seed, 2 * MACHINES);
        setup.machines = (0..2 * MACHINES).map(|host| host % MACHINES).collect();
        let tapped = traffic.clone();
        let trace = Trace::tapped(Box::new(move |host, passage| tapped.borrow_mut().note(host, passage)));
        let mut sim = Simulation::new(setup, library, trace);
        let outcome = sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).and_then(|()| {
            sim.run_for(TIMEOUT / 10)?;
            traffic.take();
            sim.strike(Fault::Congest(Congestion { at: Bottleneck::Everywhere, mbit: MBIT, queue }, 10 * TIMEOUT));
            sim.start_driver(script, HOME);
            play(&mut sim, &traffic)
        });
        outcome.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn finish(sim: &mut Simulation) -> Outcome {
    sim.require(Promise::Recovery, 2 * TIMEOUT, |sim| sim.living_drivers().is_empty())
}

fn on(host: HostId) -> Placement {
    Placement::Node { node: NodeId(host as u32), soft: false }
}

fn read_everywhere(library: &mut Library) -> Vec<Instruction> {
    let reader = library.add(Function::default());
    let tasks = (0..2 * MACHINES).map(|host| Task(reader.with(&[0], &[]), on(host)));
    [Put { large: true, export: None }].into_iter().chain(tasks).chain([Get((1..=2 * MACHINES).collect())]).collect()
}

#[test]
fn a_value_that_every_node_reads_leaves_its_machine_once_enters_each_other_once_and_is_relayed_as_it_comes() {
    stage(Duration::ZERO, read_everywhere, |sim, traffic| {
        finish(sim)?;
        let (traffic, machine) = (traffic.borrow(), |host| host % MACHINES);
        assert_eq!(traffic.between(|from, to| machine(from) == HOME && machine(to) != HOME), BLOB_BYTES);
        for other in (0..MACHINES).filter(|other| *other != HOME) {
            assert_eq!(traffic.between(|from, to| machine(from) != other && machine(to) == other), BLOB_BYTES);
        }
        assert!(traffic.relayed_early_bytes > 2 * BLOB_BYTES);
        Ok(())
    });
}

#[test]
fn behind_a_long_queue_no_piece_and_no_shard_message_is_sent_twice() {
    stage(Duration::from_millis(200), read_everywhere, |sim, traffic| {
        finish(sim)?;
        let traffic = traffic.borrow();
        assert!((0..2 * MACHINES).all(|host| traffic.arrived_at(host) == if host == HOME { 0 } else { BLOB_BYTES }));
        assert!(traffic.shard_messages.len() > MACHINES && traffic.shard_messages.values().all(|times| *times == 1));
        Ok(())
    });
}

#[test]
fn a_node_that_reads_from_all_others_at_once_keeps_the_queue_of_its_link_short() {
    let write = |library: &mut Library| {
        let maker = library.add(Function { deterministic: true, large: true, ..Function::default() });
        let tasks = (0..2 * MACHINES).map(|host| Task(maker.with(&[], &[]), on(host)));
        tasks.chain([Get((0..2 * MACHINES).collect())]).collect()
    };
    stage(Duration::ZERO, write, |sim, traffic| {
        finish(sim)?;
        // Sent at once, these would queue for eight seconds.
        assert!(traffic.borrow().arrived_at(HOME) >= 10 * BLOB_BYTES);
        assert!(sim.longest_queue() < Duration::from_millis(300), "{:?}", sim.longest_queue());
        Ok(())
    });
}

/// Destroys the node that the driver's is reading from, half way. Returns how much that node was sent in all.
fn lose_the_source(deterministic: bool, check: impl Fn(u64)) {
    let write = |library: &mut Library| {
        let maker = library.add(Function { deterministic, large: true, ..Function::default() });
        vec![Task(maker.with(&[], &[]), GO_AWAY), Get(vec![0])]
    };
    stage(Duration::ZERO, write, |sim, traffic| {
        assert!(sim.run_until(TIMEOUT, |_| traffic.borrow().arrived_at(HOME) >= BLOB_BYTES / 2)?);
        let source = traffic.borrow().bytes.keys().find(|(_, to)| *to == HOME).map_or(AWAY, |(from, _)| *from);
        sim.strike(destroy(source));
        finish_work(sim)?;
        check(traffic.borrow().arrived_at(HOME));
        Ok(())
    });
}

#[test]
fn a_download_goes_on_where_it_was_when_its_source_dies() {
    lose_the_source(false, |arrived_bytes| assert_eq!(arrived_bytes, BLOB_BYTES));
}

#[test]
fn a_download_starts_again_when_its_value_is_rebuilt_since_the_bytes_may_differ() {
    lose_the_source(true, |arrived_bytes| assert!(arrived_bytes >= BLOB_BYTES * 3 / 2));
}

#[test]
fn a_promoted_backup_restores_replicas_in_the_background() {
    let write = |library: &mut Library| {
        let maker = library.add(Function { large: true, ..Function::default() });
        vec![Task(maker.with(&[], &[]), GO_AWAY), Get(vec![0]), Compute(TIMEOUT)]
    };
    stage(Duration::ZERO, write, |sim, traffic| {
        sim.run_for(TIMEOUT / 6)?;
        traffic.take();
        sim.strike(destroy(AWAY));
        sim.run_for(TIMEOUT / 3)?;
        assert_eq!(Vec::from_iter(traffic.borrow().purposes.iter().copied()), [Purpose::Repair]);
        Ok(())
    });
}

#[test]
fn queues_that_outlast_their_congestion_lose_nothing_that_is_held() {
    crate::stage(late_submission(vec![Unseeded]), |sim, _| {
        finish_work(sim)?;
        let congestion = Congestion { at: Bottleneck::Everywhere, mbit: MBIT, queue: PAUSE / 2 };
        sim.strike(Fault::Congest(congestion, Duration::from_millis(200)));
        Ok(())
    });
}
