use std::collections::BTreeSet;

use upwell_protocol::{Duration, Incarnation, NodeId, Peer, Purpose, Time};
use xxhash_rust::xxh3::xxh3_64;

use super::Path;
use super::flow::{FlowControl, Lane};
use super::window::piece_bytes;

const FROZEN: u32 = 99;

fn lane(node: u32, purpose: Purpose) -> Lane {
    let peer = Peer { node: NodeId(node), incarnation: Incarnation(0), address: ([127, 0, 0, 1], 1).into() };
    Lane { path: Path { peer, is_local: false }, purpose }
}

struct Outcome {
    /// For each sender and purpose, the share of what the link could carry.
    shares: Vec<[f64; 3]>,
    longest_queue: Duration,
}

/// Senders whose lanes never run dry share one link. Only the second half of the run is looked at.
fn saturate(mbit: u64, round_trip: Duration, senders: &[&[Lane]]) -> Outcome {
    saturate_with(mbit, |_| round_trip, senders, false)
}

fn saturate_with(mbit: u64, round_trip_of: impl Fn(u64) -> Duration, senders: &[&[Lane]], is_crowded: bool) -> Outcome {
    const HALF: Time = Time(10_000_000);
    let mut flows: Vec<_> = senders.iter().map(|_| FlowControl::new(0)).collect();
    flows.iter_mut().filter(|_| is_crowded).for_each(|flow| flow.crowded_until = Time(u64::MAX));
    let mut outcome = Outcome { shares: vec![[0.0; 3]; senders.len()], longest_queue: Duration::ZERO };
    let (mut now, mut free_at, mut wire) = (Time(0), Time(0), BTreeSet::new());
    while now.0 < 2 * HALF.0 {
        for (sender, (flow, lanes)) in flows.iter_mut().zip(senders).enumerate() {
            flow.note_overdue(now);
            while let Some(lane) = flow.choose(lanes.iter().copied()) {
                let bytes = piece_bytes(flow.window_bytes(lane.path));
                let number = flow.launch(now, lane, bytes, ());
                if lane.path.peer.node.0 == FROZEN {
                    continue;
                }
                if now > HALF {
                    outcome.longest_queue = outcome.longest_queue.max(free_at - now);
                    outcome.shares[sender][lane.purpose as usize] += (8 * bytes) as f64 / (mbit * HALF.0) as f64;
                }
                free_at = free_at.max(now) + Duration::from_micros(8 * bytes / mbit);
                wire.insert((free_at + round_trip_of(number), sender, number));
            }
        }
        let (at, sender, number) = wire.pop_first().expect("the link is never idle");
        now = at;
        flows[sender].land(now, number, None);
    }
    outcome
}

#[test]
fn the_window_fills_slow_fast_and_long_links_alike_with_little_queue() {
    for (mbit, round_trip_us) in [(30, 200), (1_000, 200), (20_000, 50), (1_000, 80_000)] {
        let outcome = saturate(mbit, Duration::from_micros(round_trip_us), &[&[lane(1, Purpose::Awaited)]]);
        assert!(outcome.shares[0][0] > 0.9, "{mbit} Mbit/s: {:?}", outcome.shares);
        assert!(outcome.longest_queue < Duration::from_millis(30), "{mbit} Mbit/s: {:?}", outcome.longest_queue);
    }
}

#[test]
fn repair_and_checkpoints_keep_a_tenth_each_of_a_link_that_awaited_bytes_would_fill() {
    let lanes = Purpose::ALL.map(|purpose| lane(1, purpose));
    let [awaited, repair, checkpoint] = saturate(100, Duration::from_micros(200), &[&lanes]).shares[0];
    assert!(awaited > 0.75 && repair > 0.09 && checkpoint > 0.09, "{awaited} {repair} {checkpoint}");
}

#[test]
fn eight_nodes_that_fill_the_link_of_their_machine_starve_none_and_keep_its_queue_short() {
    let outcome = saturate(300, Duration::from_micros(200), &[&[lane(1, Purpose::Awaited)][..]; 8]);
    assert!(outcome.shares.iter().all(|shares| shares[0] > 0.04), "{:?}", outcome.shares);
    assert!(outcome.longest_queue < Duration::from_millis(30), "{:?}", outcome.longest_queue);
}

#[test]
fn a_frozen_peer_stops_no_other() {
    let lanes = [lane(FROZEN, Purpose::Awaited), lane(1, Purpose::Awaited)];
    assert!(saturate(100, Duration::from_micros(200), &[&lanes]).shares[0][0] > 0.9);
}

#[test]
fn a_burst_of_awaited_bytes_has_the_whole_link_after_checkpoints_have_had_it() {
    let (awaited, checkpoint) = (lane(1, Purpose::Awaited), lane(1, Purpose::Checkpoint));
    let mut flow = FlowControl::new(0);
    let mut send = |waiting: &[Lane]| {
        let lane = flow.choose(waiting.iter().copied()).unwrap();
        let number = flow.launch(Time(0), lane, piece_bytes(flow.window_bytes(lane.path)), ());
        flow.abandon(Time(0), number).unwrap().lane
    };
    (0..1_000).for_each(|_| _ = send(&[checkpoint]));
    let burst = (0..1_000).take_while(|_| send(&[awaited, checkpoint]) == awaited).count();
    assert!((300..500).contains(&burst), "{burst}");
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    let round_trip = |number: u64| Duration::from_micros(8_000 + xxh3_64(&number.to_le_bytes()) % 16_000);
    for purpose in Purpose::ALL {
        let shares = saturate_with(1_000, round_trip, &[&[lane(1, purpose)]], false).shares[0];
        assert!(shares[purpose as usize] > 0.8, "{shares:?}");
    }
}

#[test]
fn waits_for_busy_cores_are_not_taken_for_a_queue() {
    let wait_us = |number: u64| -12_000.0 * (xxh3_64(&number.to_le_bytes()) as f64 / u64::MAX as f64).ln();
    let round_trip = |number: u64| Duration::from_micros(2_000 + wait_us(number) as u64);
    for purpose in Purpose::ALL {
        let shares = saturate_with(1_000, round_trip, &[&[lane(1, purpose)]], false).shares[0];
        assert!(shares[purpose as usize] > 0.7, "{shares:?}");
    }
}

#[test]
fn a_crowded_node_whose_every_piece_is_late_still_fills_its_link() {
    // The path was quick before the work began.
    let late_us = |number: u64| if number < 10 { 0 } else { 10_000 + xxh3_64(&number.to_le_bytes()) % 10_000 };
    let round_trip = |number: u64| Duration::from_micros(2_000 + late_us(number));
    for purpose in Purpose::ALL {
        let outcome = saturate_with(1_000, round_trip, &[&[lane(1, purpose)]], true);
        assert!(outcome.shares[0][purpose as usize] > 0.9, "{:?}", outcome.shares);
    }
}

#[test]
fn crowded_nodes_keep_the_queue_of_a_narrow_link_bounded() {
    let outcome = saturate_with(100, |_| Duration::from_micros(200), &[&[lane(1, Purpose::Awaited)][..]; 8], true);
    assert!(outcome.shares.iter().all(|shares| shares[0] > 0.04), "{:?}", outcome.shares);
    assert!(outcome.longest_queue < Duration::from_millis(100), "{:?}", outcome.longest_queue);
}
