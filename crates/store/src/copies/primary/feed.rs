//! Sends one follower the log: its entries, and each new snapshot.

use upwell_protocol::replication::{Position, Receipt, ToFollower};
use upwell_protocol::{Duration, Time, earliest};

use super::{Context, cursor::Cursor};
use crate::copies::event::{Channel, Event};
use crate::copies::log::{Log, Progress, Snapshot, weight};

/// Few, since entries queue behind them on the same connection.
const CHUNKS_IN_FLIGHT: usize = 2;

pub struct Feed {
    entries: Cursor,
    /// Only a position in this epoch says that it is this log.
    pub progress: Progress,
    /// The follower has been asked to sync its log up to this index.
    asked_to_sync: u64,
    /// The latest configuration under which the follower is known to have kept its copy.
    pub version: u64,
    steps: u64,
    /// The index of the follower's snapshot.
    base: u64,
    /// A transfer runs to its end even if there is a newer snapshot, or it might never end.
    transfer: Option<(Snapshot, Cursor)>,
}

impl Feed {
    pub fn new(agreement: Option<u64>, base: u64) -> Self {
        Self {
            entries: Cursor::at(agreement.unwrap_or(0)),
            progress: Progress::NONE,
            asked_to_sync: 0,
            version: 0,
            steps: 0,
            base,
            transfer: None,
        }
    }

    pub fn received(&self) -> u64 {
        self.entries.received
    }

    pub fn is_sending_snapshot(&self) -> bool {
        self.transfer.is_some()
    }

    /// How long the follower has owed progress.
    pub fn waited(&self) -> Duration {
        self.entries.timer.waited()
    }

    pub fn handle_entries_receipt(&mut self, receipt: Receipt, progress: Progress, version: u64, log: &Log) {
        // Receiving counts as progress only while there is a backlog, or a follower whose disk hangs would pass.
        let behind = self.entries.sent < log.tip().index;
        if (self.entries.handle_receipt(receipt) && behind) || progress.durable > self.progress.durable {
            self.entries.timer.reset();
        }
        self.progress = self.progress.most(progress);
        self.version = self.version.max(version);
    }

    /// However long a disk takes over a whole copy, the follower is not evicted while that goes on.
    pub fn handle_steps(&mut self, steps: u64) {
        if steps > self.steps {
            self.steps = steps;
            self.entries.timer.reset();
        }
    }

    pub fn handle_chunks_receipt(&mut self, at: Position, receipt: Receipt) {
        let Some((snapshot, cursor)) = self.transfer.as_mut().filter(|(snapshot, _)| snapshot.at == at) else { return };
        if cursor.handle_receipt(receipt) {
            cursor.timer.reset();
            if self.entries.received < at.index {
                self.entries.timer.reset();
            }
        }
        if cursor.received == snapshot.tables.len() as u64 {
            self.entries.handle_receipt(Receipt { through: at.index, gap: false });
            self.base = at.index;
            self.transfer = None;
        }
    }

    /// The follower is waiting for an attachment, which is on its way.
    pub fn excuse(&mut self) {
        self.entries.timer.excuse();
    }

    pub fn hasten(&mut self, now: Time) {
        self.entries.timer.hasten(now);
    }

    /// Returns whether the follower has been asked for a receipt that is overdue.
    pub fn poll(
        &mut self,
        now: Time,
        in_sync: bool,
        context: &Context,
        channel: Channel,
        events: &mut Vec<Event>,
    ) -> bool {
        self.send_entries(context, channel, events);
        let waiting = self.progress.durable < context.log.tip() || (!in_sync && self.version < context.config.version);
        let is_unasked = self.take_sync_request(context) && self.progress.durable.index < context.sync_through;
        let is_overdue = self.entries.should_ask(now, waiting);
        if is_overdue || is_unasked {
            self.ask(is_unasked, context, channel, events);
        }
        // Nothing is gained by dropping a follower that is no slower than the primary, whose disk it may even share.
        if context.durable < context.log.tip() && context.durable <= self.progress.durable.max(context.opening) {
            self.entries.timer.excuse();
        }
        self.send_snapshot(now, context, channel, events);
        is_overdue
    }

    pub fn ask(&self, sync_now: bool, context: &Context, channel: Channel, events: &mut Vec<Event>) {
        if let Some(after) = context.log.position(self.entries.sent) {
            channel.tell_follower(ToFollower::Entries { after, entries: Vec::new(), sync_now }, events);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.entries.timer.deadline(),
            self.transfer.as_ref().and_then(|(_, cursor)| cursor.timer.deadline()),
        ])
    }

    /// Whether all that somebody wants synced has been sent, and the follower has yet to be told so.
    fn take_sync_request(&mut self, context: &Context) -> bool {
        let is_due = self.asked_to_sync < context.sync_through && context.sync_through <= self.entries.sent;
        if is_due {
            self.asked_to_sync = self.entries.sent;
        }
        is_due
    }

    fn send_entries(&mut self, context: &Context, channel: Channel, events: &mut Vec<Event>) {
        let log = context.log;
        while let Cursor { sent, received, .. } = self.entries
            && sent < log.tip().index
            && log.bytes_after(received) - log.bytes_after(sent) < context.limits.window_bytes
            && let Some(after) = log.position(sent)
        {
            let mut bytes = 0;
            let fitting = log.entries_after(sent).take_while(|entry| {
                let first = bytes == 0;
                bytes += weight(entry);
                first || bytes <= context.limits.message_bytes
            });
            let entries: Vec<_> = fitting.cloned().collect();
            self.entries.sent += entries.len() as u64;
            let sync_now = self.take_sync_request(context);
            channel.tell_follower(ToFollower::Entries { after, entries, sync_now }, events);
        }
    }

    fn send_snapshot(&mut self, now: Time, context: &Context, channel: Channel, events: &mut Vec<Event>) {
        let base = context.log.base();
        let starting = self.transfer.is_none() && self.base.min(self.entries.sent) < base.at.index;
        if starting {
            self.transfer = Some((base.clone(), Cursor::default()));
        }
        let Some((snapshot, cursor)) = &mut self.transfer else { return };
        let chunk_bytes = context.limits.message_bytes;
        let window_end = snapshot.tables.len().min(cursor.received as usize + CHUNKS_IN_FLIGHT * chunk_bytes);
        while cursor.sent < window_end as u64 {
            let chunk = snapshot.chunk(cursor.sent as usize, chunk_bytes);
            cursor.sent += chunk.bytes.len() as u64;
            channel.tell_follower(ToFollower::Chunk(chunk), events);
        }
        if cursor.should_ask(now, true) || (starting && snapshot.tables.is_empty()) {
            channel.tell_follower(ToFollower::Chunk(snapshot.chunk(cursor.sent as usize, 0)), events);
        }
    }
}
