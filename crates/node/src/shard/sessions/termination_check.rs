//! Finds out when the program of a driver that has gone is over, if any of its actors outlive their handles' holders.
//!
//! Work can slip from a shard that has yet to answer to one that has. So the program is over only if every shard has
//! been quiet since an earlier poll that all of them answered: between the two, all were quiet at once.
//!
//! A shard that is down is not asked. Instead, whoever has sent it work of the program answers that it is busy.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{CallerId, Duration, Epoch, ShardId, Time};
use upwell_store::tables::orphan_sets::{self, Poll, Ruling};
use upwell_store::tables::{Record, Tables};

use crate::context::Context;
use crate::shard::log::ShardLog;

/// Long enough for the actors that can end by themselves to do so. The pause between polls doubles from this...
const MIN_PAUSE: Duration = Duration::from_millis(500);
/// ...to this.
const MAX_PAUSE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct TerminationCheck {
    inquiries: BTreeMap<CallerId, Inquiry>,
}

struct Inquiry {
    next_at: Time,
    pause: Duration,
    /// Some shard may have been asked, and so may have something to forget.
    has_asked: bool,
    /// The program is over, and its groups wait only for the hooks of the actors in them.
    has_ended_actors: bool,
    current: Option<Tally>,
    /// The last poll that every shard answered.
    completed: Option<Poll>,
}

struct Tally {
    poll: Poll,
    unanswered: BTreeSet<ShardId>,
    /// The shards that were down. Each has a later epoch once it is back.
    unasked: BTreeMap<ShardId, Epoch>,
    all_quiet: bool,
    all_long_quiet: bool,
}

fn shards(cx: &Context) -> Vec<ShardId> {
    cx.view.shards.keys().copied().filter(|shard| !cx.view.is_lost(*shard)).collect()
}

fn down_shards(cx: &Context) -> BTreeMap<ShardId, Epoch> {
    let down = cx.view.shards.iter().filter(|(_, config)| config.primary.is_none() && !config.lost);
    down.map(|(shard, config)| (*shard, config.epoch)).collect()
}

/// A shard that is lost may have passed work on to one that is down.
fn may_have_stranded_work(cx: &Context, tables: &Tables, driver: CallerId) -> bool {
    orphan_sets::destinations(tables, driver).any(|shard| cx.view.primary(shard).is_none())
        && !down_shards(cx).is_empty()
}

impl TerminationCheck {
    pub fn recover(now: Time, shard_log: &ShardLog) -> Self {
        let resume = |driver| (driver, Inquiry { has_asked: true, ..Inquiry::new(now) });
        TerminationCheck { inquiries: orphan_sets::open(shard_log.tables()).map(resume).collect() }
    }

    pub fn begin(&mut self, now: Time, driver: CallerId) {
        self.inquiries.insert(driver, Inquiry::new(now));
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        self.inquiries.retain(|driver, inquiry| inquiry.next_at > cx.now || inquiry.proceed(cx, shard_log, *driver));
    }

    pub fn answer(cx: &mut Context, shard_log: &mut ShardLog, driver: CallerId, poll: Poll) {
        let tables = shard_log.tables();
        let is_busy = orphan_sets::is_busy(tables, driver) || may_have_stranded_work(cx, tables, driver);
        shard_log.commit(cx, Record::OrphanSet(driver, Ruling::Answer { poll, is_busy }));
    }

    pub fn handle_answer(&mut self, cx: &mut Context, shard_log: &mut ShardLog, answer: orphan_sets::Answer) {
        let orphan_sets::Answer { driver, from, poll, quiet_since } = answer;
        let Some(inquiry) = self.inquiries.get_mut(&driver) else { return };
        let Some(tally) = inquiry.current.as_mut().filter(|tally| tally.poll == poll) else { return };
        tally.unanswered.remove(&from);
        tally.all_quiet &= quiet_since.is_some();
        tally.all_long_quiet &= quiet_since.is_some() && quiet_since <= inquiry.completed;
        // Answers bring their senders' views, so by now this node knows of every shard that they could have sent work
        // to.
        let Some(tally) = inquiry.current.take_if(|tally| tally.unanswered.is_empty()) else { return };
        if !tally.unasked.is_empty() && tally.unasked != down_shards(cx) {
            return;
        }
        inquiry.completed = Some(poll);
        let has_groups = || orphan_sets::groups(shard_log.tables(), driver).next().is_some();
        if tally.all_long_quiet && !inquiry.has_ended_actors && has_groups() {
            *inquiry = Inquiry { next_at: cx.now, has_asked: true, has_ended_actors: true, ..Inquiry::new(cx.now) };
            shard_log.commit(cx, Record::OrphanSet(driver, Ruling::EndActors(shards(cx))));
        } else if tally.all_long_quiet {
            self.inquiries.remove(&driver);
            shard_log.commit(cx, Record::OrphanSet(driver, Ruling::Close(shards(cx))));
        } else if tally.all_quiet {
            inquiry.next_at = cx.now;
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.inquiries.values().map(|inquiry| inquiry.next_at).min()
    }
}

impl Inquiry {
    fn new(now: Time) -> Self {
        Inquiry {
            next_at: now + MIN_PAUSE,
            pause: MIN_PAUSE,
            has_asked: false,
            has_ended_actors: false,
            current: None,
            completed: None,
        }
    }

    /// Returns whether there is more to do.
    fn proceed(&mut self, cx: &mut Context, shard_log: &mut ShardLog, driver: CallerId) -> bool {
        let tables = shard_log.tables();
        if !orphan_sets::has_survivors(tables, driver) {
            let asked = if self.has_asked { shards(cx) } else { Vec::new() };
            shard_log.commit(cx, Record::OrphanSet(driver, Ruling::Close(asked)));
            return false;
        }
        self.pause = (self.pause * 2).min(MAX_PAUSE);
        self.next_at = cx.now + self.pause;
        // A main loop that is a task or a submitted script costs other shards nothing.
        if !orphan_sets::is_awaiting(tables, driver) && !orphan_sets::is_busy(tables, driver) {
            let is_tracked = orphan_sets::keeps_destinations_in(tables, driver.epoch);
            let unasked = if is_tracked { down_shards(cx) } else { BTreeMap::new() };
            let (poll, mut shards) = (shard_log.appended(), shards(cx));
            shards.retain(|shard| !unasked.contains_key(shard));
            let unanswered = shards.iter().copied().collect();
            self.current = Some(Tally { poll, unanswered, unasked, all_quiet: true, all_long_quiet: true });
            self.has_asked = true;
            shard_log.commit(cx, Record::OrphanSet(driver, Ruling::Ask(poll, shards)));
        }
        true
    }
}
