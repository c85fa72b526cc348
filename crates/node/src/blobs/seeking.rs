//! The reader's side: finding a node that has the blob, by way of its primary, a tracker or a relay.

use upwell_protocol::{BlobId, BlobMessage, BlobRequest, Duration, Failure, Message, Peer, ShardId, Time, View};

use super::entry::Entry;
use super::pulls::{FIRST_RETRY, Pull};
use super::replicas::returned;
use super::retention::LINGER;
use super::{BlobEvent, Blobs};
use crate::context::Outbox;
use crate::trackers::{self, MAX_ASKS, MAX_TRIES, Tracking};
use crate::transfer::Path;

/// Each failure of a blob stands this much longer than its last, so that a read of many finds all settled in the end.
const FAILURE_LIFETIME: Duration = Duration::from_secs(1);

impl Blobs {
    /// Starts to fetch the blob if need be, for somebody who waits. Returns whether it is settled already.
    pub fn obtain(&mut self, now: Time, blob: BlobId, out: &mut Outbox) -> bool {
        let settled = self.want(now, blob);
        if let Some(source) = self.entries.get_mut(&blob).filter(|it| !it.kept).and_then(|it| it.pushed_by.take()) {
            self.push_credits.note_read(source, out);
        }
        if !settled {
            self.hasten(blob, out);
        }
        settled
    }

    /// Has a pull that is only beginning ask trackers, of which `lender`'s primary is one.
    pub fn use_trackers(&mut self, blob: BlobId, lender: Option<ShardId>) {
        let pull = self.pulls.get_mut(blob).filter(|_| !self.entries[&blob].kept);
        if let Some(pull) = pull.filter(|pull| pull.source.is_none()) {
            pull.tracking.get_or_insert(Tracking { lender, skips_machine: false, asks: 0, asked: None });
        }
    }

    pub(super) fn want(&mut self, now: Time, blob: BlobId) -> bool {
        let entry = self.entries.entry(blob).or_default();
        entry.lingers_until = entry.lingers_until.map(|_| now + LINGER);
        entry.failure.take_if(|failure| failure.may_pass() && entry.failed_until <= now);
        let settled = entry.present.is_some() || entry.failure.is_some();
        entry.expected_until.take_if(|_| settled);
        if !settled && !self.pulls.contains(blob) {
            let at = entry.expected_until.unwrap_or(now);
            self.pulls.schedule(blob, Pull::new(at.max(now), None));
            self.suspects.add(now, blob);
        }
        settled
    }

    pub(super) fn hasten(&mut self, blob: BlobId, out: &mut Outbox) {
        self.entries.entry(blob).and_modify(|entry| entry.is_awaited = entry.present.is_none());
        if let Some(source) = self.downloads.hasten(blob) {
            out.send(source.address, Message::Blob(BlobMessage::Hasten { blob }));
        }
    }

    /// A copy goes on looking for a blob that it must keep, but its readers wait no longer.
    pub fn give_up(&mut self, now: Time, blob: BlobId, failure: Failure, out: &mut Outbox) {
        let applies = |entry: &&mut Entry| entry.present.is_none() && (!entry.kept || failure == Failure::Lost);
        let Some(entry) = self.entries.get_mut(&blob).filter(applies) else { return };
        for asker in entry.askers.drain(..) {
            out.send(asker.address, Message::Blob(BlobMessage::Gone { blob, failure: failure.clone() }));
        }
        if entry.failure.replace(failure).is_none() {
            entry.failures = entry.failures.saturating_add(1);
            entry.failed_until = now + FAILURE_LIFETIME * entry.failures;
        }
        if !entry.kept {
            self.pulls.stop(blob);
            self.downloads.cancel(now, blob, out);
        }
        self.events.push_back(BlobEvent::Settled(blob));
    }

    pub(super) fn poll_pulls(&mut self, now: Time, view: &View, out: &mut Outbox) {
        while let Some((blob, pull)) = self.pulls.poll_due(now) {
            if self.downloads.review(now, blob, FIRST_RETRY) {
                self.pulls.schedule(blob, Pull { at: now + FIRST_RETRY, tries: 0, source: None, ..pull });
            } else {
                self.seek(now, blob, pull, view, out);
            }
        }
    }

    fn seek(&mut self, now: Time, blob: BlobId, mut pull: Pull, view: &View, out: &mut Outbox) {
        let Pull { tries, source, is_answered, tracking, .. } = pull;
        let passed = pull.detour.passed();
        self.pulls.schedule(blob, pull.retried(now));
        let Some(config) = view.shards.get(&blob.owner()) else { return };
        if config.lost {
            return self.give_up(now, blob, Failure::Lost, out);
        }
        let (me, kept) = (out.me, self.entries[&blob].kept);
        let primary = config.primary.filter(|primary| *primary != me);
        let is_going_well = passed == 0 && (tries == 0 || (is_answered && tries < MAX_TRIES));
        if let Some(tracking) = tracking.filter(|it| is_going_well && it.asks < MAX_ASKS && !kept && primary.is_some())
        {
            let tracker = self.first_tracker(blob, tracking, me, view);
            if self.ask(now, blob, tracker, view, out) {
                return;
            }
        }
        // Once in the primary's tree, a reader must keep its place there.
        if let Some(pull) = self.pulls.get_mut(blob) {
            pull.tracking = Some(Tracking::OVER);
        }
        let source = match (source, primary) {
            (Some(source), _) => Some(source),
            (None, Some(primary)) => {
                if tries > 0 && !is_answered {
                    out.bypasses.doubt(primary);
                }
                if let Some(relay) = out.bypasses.via(primary) {
                    let request = self.request(now, blob, None, view, me);
                    return out.send(relay.address, Message::Blob(BlobMessage::Fetch(request)));
                }
                Some(primary.address)
            }
            (None, None) => {
                self.events.extend(config.primary.map(|_| BlobEvent::Missing(blob)));
                // A primary whose own copy was damaged asks the others in turn. After a restart of all of them,
                // they are only learners, and stay so until it has the blob.
                for copy in returned(config, view).filter(|_| kept) {
                    let request = self.request(now, blob, None, view, me);
                    out.send(copy.address, Message::Blob(BlobMessage::Pull(request)));
                }
                config.followers().cycle().nth(tries as usize).filter(|_| kept).map(|copy| copy.address)
            }
        };
        if let Some(source) = source {
            let primary = primary.filter(|primary| primary.address == source);
            let request = self.request(now, blob, primary.filter(|_| tries == 0), view, me);
            let message =
                if primary.is_some() { BlobMessage::Seek { request, passed } } else { BlobMessage::Pull(request) };
            out.send(source, Message::Blob(message));
        }
    }

    pub(super) fn handle_redirect(
        &mut self,
        now: Time,
        from: Peer,
        blob: BlobId,
        to: Option<ShardId>,
        view: &View,
        out: &mut Outbox,
    ) {
        let tracking = self.pulls.get_mut(blob).and_then(|pull| pull.tracking.as_mut());
        if tracking.and_then(|tracking| tracking.asked.take_if(|asked| *asked == from)).is_some()
            && !self.ask(now, blob, trackers::of_lender(blob, to, view), view, out)
        {
            let pull = self.pulls.stop(blob).expect("it is being pulled");
            self.pulls.schedule(blob, Pull { at: now, tries: 0, tracking: Some(Tracking::OVER), ..pull });
        }
    }

    /// Returns whether there was such a tracker, and the pull could still ask one.
    fn ask(&mut self, now: Time, blob: BlobId, tracker: Option<Peer>, view: &View, out: &mut Outbox) -> bool {
        let tracking = self.pulls.get_mut(blob).and_then(|pull| pull.tracking.as_mut());
        let Some((tracking, tracker)) = tracking.filter(|it| it.asks < MAX_ASKS).zip(tracker) else { return false };
        if tracker == out.me || out.bypasses.is_broken(tracker) {
            return false;
        }
        (tracking.asks, tracking.asked) = (tracking.asks + 1, Some(tracker));
        let (lender, request) = (tracking.lender, self.request(now, blob, None, view, out.me));
        out.send(tracker.address, Message::Blob(BlobMessage::Ask { request, lender }));
        true
    }

    fn first_tracker(&mut self, blob: BlobId, tracking: Tracking, me: Peer, view: &View) -> Option<Peer> {
        let near = self.trackers.of_machine(me.node, blob, view).filter(|_| !tracking.skips_machine);
        if near == Some(me) {
            self.trackers.note_reader(blob, me.node, true);
        }
        near.filter(|near| *near != me).or(trackers::of_lender(blob, tracking.lender, view))
    }

    pub(super) fn request(
        &mut self,
        now: Time,
        blob: BlobId,
        source: Option<Peer>,
        view: &View,
        me: Peer,
    ) -> BlobRequest {
        let entry = &self.entries[&blob];
        let path = source.map(|source| Path::new(me, source, view));
        let first = path.and_then(|path| self.downloads.first_read(now, blob, path, entry.urgency()));
        BlobRequest { blob, is_awaited: entry.is_awaited, first }
    }
}
