//! Puts what the node reports into words and fields. `docs/watching.md` lists the lines.

use std::mem::{self, Discriminant};

use tracing::{error, field::display, info, warn};
use upwell_protocol::events::{LogEvent, Owed, Suspicion};
use upwell_protocol::watch::{Subject, What};
use upwell_protocol::{Duration, Map, NodeId, Time};

use super::rate_limit::RateLimit;

const TALLY_INTERVAL: Duration = Duration::from_secs(5);

type Kind = (Discriminant<LogEvent>, Option<Discriminant<What>>);

#[derive(Default)]
pub struct EventLog {
    limits: Map<Kind, RateLimit>,
    next_tally: Time,
}

impl EventLog {
    pub fn write(&mut self, now: Time, event: LogEvent) {
        let what = if let LogEvent::Incident(_, what) = &event { Some(mem::discriminant(what)) } else { None };
        if self.limits.entry((mem::discriminant(&event), what)).or_default().admit(now) {
            write(event);
        }
    }

    pub fn poll(&mut self, now: Time) {
        if now >= self.next_tally {
            self.next_tally = now + TALLY_INTERVAL;
            if let lines @ 1.. = self.limits.values_mut().map(RateLimit::take_left_out).sum::<u64>() {
                warn!(lines, "lines were left out, since there were too many of one kind");
            }
        }
    }
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}

fn list(nodes: &[NodeId]) -> String {
    nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(",")
}

fn write(event: LogEvent) {
    match event {
        LogEvent::Admitted { view, members } => info!(view, members, "this node has joined"),
        LogEvent::Leader { leader: Some(leader), view } => info!(%leader, view, "there is a new leader"),
        LogEvent::Leader { leader: None, view } => warn!(view, "no leader is known"),
        LogEvent::Voters { voters, view } => info!(voters = list(&voters), view, "the voters have changed"),

        LogEvent::Reported { suspect, silent_for, max_wait } => {
            let (silent_ms, max_wait_ms) = (ms(silent_for), ms(max_wait));
            warn!(suspect = %suspect.node, silent_ms, max_wait_ms, "a neighbour is reported to the leader");
        }
        LogEvent::SlowLink { to, round_trip } => warn!(%to, round_trip_ms = ms(round_trip), "heartbeats are slow"),
        LogEvent::Suspected { suspect, why } => {
            let (why, other) = match why {
                Suspicion::Reported { by, forwarded: false } => ("reported by", Some(by)),
                Suspicion::Reported { by, forwarded: true } => ("reported by way of", Some(by)),
                Suspicion::NeighbourOf(node) => ("neighbour of", Some(node)),
                Suspicion::FormerLeader => ("was the leader", None),
                Suspicion::Duplicate => ("another process has its ID", None),
                Suspicion::Candidate => ("is to be a voter", None),
            };
            let other = other.map(display);
            info!(suspect = %suspect.node, address = %suspect.address, why, other, "the leader checks on a node");
        }
        LogEvent::Answered { suspect, after, too_late: false } => {
            info!(suspect = %suspect.node, after_ms = ms(after), "a suspect has answered");
        }
        LogEvent::Answered { suspect, after, too_late: true } => {
            warn!(suspect = %suspect.node, after_ms = ms(after), "a suspect has answered too late, and was alive");
        }
        LogEvent::TimedOut { suspect, after, max_wait, voters_took } => {
            let (after_ms, max_wait_ms, voters_ms) = (ms(after), ms(max_wait), voters_took.map(ms));
            warn!(suspect = %suspect.node, after_ms, max_wait_ms, voters_ms, "a suspect has not answered in time");
        }
        LogEvent::Refused { suspect, after } => {
            warn!(suspect = %suspect.node, after_ms = ms(after), "a suspect refuses connections");
        }

        LogEvent::CopyStalled { shard, copy, owes, max_wait } => {
            let owes = match owes {
                Owed::Greeting => "greeting",
                Owed::Log => "log",
                Owed::Blobs => "large values",
            };
            warn!(shard = %shard.home(), %copy, owes, max_wait_ms = ms(max_wait), "a copy has stalled, and is to be evicted");
        }
        LogEvent::CopySilent { shard, copy } => {
            info!(shard = %shard.home(), %copy, "a backup does not answer, so saves are to go on without it");
        }
        LogEvent::SlowNode { node, how: Some(how) } => warn!(%node, "a node is slow: {how}"),
        LogEvent::SlowNode { node, how: None } => info!(%node, "a node no longer counts as slow"),
        LogEvent::CopyDropped { shard, copy, is_alive, view } => {
            let why = if is_alive { "stalled, slow, leaving or not needed" } else { "its node died" };
            info!(shard = %shard.home(), %copy, why, view, "a copy is dropped");
        }
        LogEvent::Copies { shard, epoch, backups, learners, view } => {
            let (backups, learners) = (list(&backups), list(&learners));
            info!(shard = %shard.home(), epoch = epoch.0, backups, learners, view, "this node leads a shard");
        }
        LogEvent::HandedOver { shard, to, view } => {
            info!(shard = %shard.home(), to = to.map(display), view, "this node no longer leads a shard");
        }
        LogEvent::NoPrimary { shard, lost: true, view, .. } => error!(shard = %shard.home(), view, "a shard is lost"),
        LogEvent::NoPrimary { shard, awaited, view, .. } => {
            warn!(shard = %shard.home(), awaited = list(&awaited), view, "a shard has no living copy");
        }
        LogEvent::SavesStopped { shard, waited, backups } => {
            warn!(shard = %shard.home(), waited_ms = ms(waited), backups = list(&backups), "a shard has stopped saving");
        }
        LogEvent::SavesResumed { shard, after } => {
            info!(shard = %shard.home(), after_ms = ms(after), "a shard is saving again");
        }

        LogEvent::RecordUnreadable => warn!(
            "this folder has data but no readable record of its cluster, so no cluster is founded in it. The node \
             waits for its own: give it --join if that does not find it"
        ),
        LogEvent::Awaits(upwell_protocol::Awaited::Voters { absent, .. }) => warn!(
            voters = list(&absent),
            "the cluster waits for these voters, whose disks may be the latest. If one will never return, `upwell \
             forget NODE` goes on without it"
        ),
        LogEvent::Awaits(awaited) => warn!("{awaited}"),
        LogEvent::OtherHistory(peer) => error!(
            node = %peer.node,
            address = %peer.address,
            "a node with this key belongs to another cluster, or to another history of this one, and is ignored. \
             Start whichever side is wrong with --join and an empty folder"
        ),

        LogEvent::Incident(subject, what) => write_incident(subject, what),
    }
}

fn write_incident(subject: Subject, what: What) {
    let (id, name) = match subject {
        Subject::Node(node, _) => (node.to_string(), None),
        Subject::Shard(shard) => (shard.home().to_string(), None),
        Subject::WorkItem(task, label) => (task.result(0).to_string(), Some(label)),
        Subject::Blob(object) => (object.to_string(), None),
    };
    match what {
        What::Joined => info!(node = %id, "a node has joined"),
        What::Died => warn!(node = %id, "a node has died"),
        What::Left => info!(node = %id, "a node has left"),
        What::TakenOver { work_items, took_us } => {
            info!(shard = %id, work_items, took_ms = took_us / 1_000, "a shard is rebuilt")
        }
        What::CopiesShort => warn!(shard = %id, "a shard is short of copies"),
        What::CopiesRestored { took_us } => {
            info!(shard = %id, took_ms = took_us / 1_000, "a shard has all its copies again");
        }
        What::Crashed => warn!(name, %id, "a task or actor has lost its worker"),
        What::Rescued { to } => info!(name, %id, %to, "a task or actor has lost its node, and is sent on"),
        What::Restored { replayed, took_us } => {
            info!(name, %id, replayed, took_ms = took_us / 1_000, "an actor is restored");
        }
        What::Failed(why) => warn!(name, %id, why = why.lines().next(), "a task or actor is ended"),
        What::Rebuilt => info!(%id, "a lost value is recomputed"),
        What::HeldBack => info!(name, "work comes faster than it can be done, so its callers are held back"),
        // A panic has a line of its own, and an actor's start is no incident.
        What::Panicked(_) | What::Started => {}
    }
}
