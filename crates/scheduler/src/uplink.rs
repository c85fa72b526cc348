//! A node's dealings with the pool of global schedulers.

use upwell_protocol::{Duration, Load, NodeId, Outlook, PlacementMessage, Strain, Time, View};

use crate::Local;

/// A changing load is reported at most this often.
const REPORT_GAP: Duration = Duration::from_millis(10);
/// Cores fall free and are taken all the time, and without a long queue here that is less pressing news.
const CALM_REPORT_GAP: Duration = Duration::from_millis(40);
/// A crowded node is granted only tasks that are overdue, and even so must report before it is taken to have stopped.
const CROWDED_REPORT_GAP: Duration = Duration::from_millis(100);
/// An unchanged one is repeated this often, for schedulers that are new or missed it.
const REPORT_REFRESH: Duration = Duration::from_secs(1);
/// Each bundle is a few resources of its own. A node with more than this reports only those that have changed...
const MANY_RESOURCES: usize = 16;
/// ...and all of them this often, or when it is asked.
const FULL_REPORT_GAP: Duration = Duration::from_secs(60);
/// Tasks that wait for a save give their cores back. So a node whose save has taken this long offers none, or it would
/// look idle and be sent the whole cluster's spillback.
const STALLED_AFTER: Duration = Duration::from_millis(400);
/// A node is starved while its reports are this late on average, and until they are half as late.
const STARVED_LATENESS: Duration = Duration::from_millis(100);
/// No report counts as later than this, so that one or two pauses prove nothing.
const MOST_LATENESS: Duration = Duration::from_millis(200);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_millis(1);
const MAX_PAUSE: Duration = Duration::from_millis(16);
/// How many cells a node offers its spillback to at first, however large the cluster is...
const NEAR_CELLS: usize = 2;
/// ...and what makes one more worth the connections: work for this many more cores, or this much more waiting.
const CORES_PER_CELL: u32 = 16;
const WAIT_PER_CELL: Duration = Duration::from_millis(10);
/// Where moves are slow, so is all else, and a wait counts as that long only after this many.
const MOVES_PER_CELL: u32 = 8;

/// A *cell* is the nodes that report to one scheduler. Each node is in two, so this many cover the cluster.
pub(crate) fn cells(pool_size: usize) -> usize {
    pool_size.div_ceil(2).max(1)
}

/// The pool of global schedulers, in one node's own order. It reports to the first two.
#[derive(Clone, Copy)]
pub struct Schedulers<'a> {
    pool: &'a [NodeId],
    first: usize,
}

impl<'a> Schedulers<'a> {
    pub fn of(view: &'a View, node: NodeId) -> Self {
        Schedulers { pool: &view.schedulers, first: view.seniority(node) }
    }

    pub fn reports_to(self, scheduler: NodeId) -> bool {
        self.own().any(|own| own == scheduler)
    }

    /// Those that it reports to.
    pub fn own(self) -> impl Iterator<Item = NodeId> {
        (0..self.pool.len().min(2)).filter_map(move |nth| self.nth(nth))
    }

    pub fn nth(self, nth: usize) -> Option<NodeId> {
        Some(self.pool[(self.first + nth).checked_rem(self.pool.len())?])
    }
}

#[derive(Default)]
pub struct Reporter {
    /// The load but for its named resources, when it was reported, and whether the node was calm.
    last: Option<(Load, Time, bool)>,
    all_due_at: Time,
    /// When the save that is under way will have taken too long.
    stalls_at: Option<Time>,
    is_stalled: bool,
    /// The deadline that the node's loop was last given, and the recent mean of how far it has missed those.
    wake_at: Option<Time>,
    lateness: Duration,
}

impl Reporter {
    /// The pool or the membership changed, so the last report may have been dropped.
    pub fn reset(&mut self) {
        self.last = None;
    }

    /// A scheduler has missed some changes, or doubts that the node is running.
    pub fn report_all(&mut self) {
        self.all_due_at = Time(0);
    }

    /// Tells since when the node's shard has been waiting for a save, if it is.
    pub fn note_save(&mut self, now: Time, pending_since: Option<Time>) {
        self.stalls_at = pending_since.map(|since| since + STALLED_AFTER);
        let is_stalled = self.stalls_at.take_if(|at| *at <= now).is_some();
        if std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled {
            self.reset();
        }
    }

    pub fn stalls_at(&self) -> Option<Time> {
        self.stalls_at
    }

    pub fn deadline(&self, local: &Local) -> Time {
        let Some((last, at, was_calm)) = &self.last else { return Time(0) };
        let load = local.load();
        let is_calm = *was_calm
            && (local.is_calm() || local.is_full())
            && (last.capacity.cpu, last.generation) == (load.capacity.cpu, load.generation);
        *at + match is_calm {
            _ if self.all_due_at == Time(0) => CALM_REPORT_GAP,
            _ if last.outline() == load.outline() => REPORT_REFRESH,
            true if load.strain.is_crowded && (last.strain, last.actors) == (load.strain, load.actors) => {
                CROWDED_REPORT_GAP
            }
            true => CALM_REPORT_GAP,
            false => REPORT_GAP,
        }
    }

    /// Call in every turn, once the load has stopped changing.
    pub fn poll(&mut self, now: Time, local: &mut Local) -> Option<PlacementMessage> {
        if let Some(wake_at) = self.wake_at.filter(|at| *at <= now) {
            self.lateness = (self.lateness * 3 + (now - wake_at).min(MOST_LATENESS)) / 4;
            let is_starved = &mut local.load_mut().strain.is_starved;
            *is_starved = self.lateness >= STARVED_LATENESS / (1 + u32::from(*is_starved));
        }
        let deadline = self.deadline(local);
        let report = (deadline <= now).then(|| self.report(now, local));
        self.wake_at = Some(if report.is_some() { self.deadline(local) } else { deadline });
        report
    }

    fn report(&mut self, now: Time, local: &mut Local) -> PlacementMessage {
        let (outlook, is_calm, load) = (local.outlook(now), local.is_calm() || local.is_full(), local.load_mut());
        let outline = Load { free: load.free.among([]), capacity: load.capacity.among([]), changed: None, ..*load };
        let since = self.last.replace((outline, now, is_calm)).map(|(last, ..)| last.generation);
        let changes = load.take_changes().filter(|_| now < self.all_due_at);
        load.changed.take_if(|_| load.capacity.other.len() <= MANY_RESOURCES);
        let shown = |mut load: Load| {
            if self.is_stalled {
                (load.free.cpu, load.capacity.cpu, load.is_overflowing) = (0, 0, true);
            }
            load
        };
        let (since, changes) = since.zip(changes).unzip();
        if since.is_none() {
            self.all_due_at = now + FULL_REPORT_GAP;
        }
        let (strain, load) = (load.strain, shown(changes.unwrap_or_else(|| load.clone())));
        match since {
            _ if strain.is_cramped => PlacementMessage::CrampedReport { since, load: load.into(), outlook, strain },
            _ if strain != Strain::default() => {
                PlacementMessage::StrainedReport { since, load: load.into(), outlook, strain }
            }
            Some(since) => PlacementMessage::Changes { since, load, outlook },
            None if outlook == Outlook::default() => PlacementMessage::Report(load),
            None => PlacementMessage::BusyReport(load, outlook),
        }
    }
}

/// How far a node looks for room.
#[derive(Clone, Copy)]
pub enum Reach {
    /// For work items that could run here in the end.
    Nearby { cores: u32, waited: Duration, move_time: Duration },
    /// For actors, which are placed for life, and for work items that cannot run here.
    Everywhere,
}

/// Paces requests for credit: one at a time, more slowly while the answer is no, and to another scheduler each time.
#[derive(Default)]
pub struct Asker {
    asked: u32,
    /// Which cell was asked last, counting from the node's own.
    cell: usize,
    /// Which of a cell's two schedulers to ask.
    side: usize,
    is_unanswered: bool,
    /// That cell took some of the work items but not all, so the next is a better bet than one that was filled before.
    fell_short: bool,
    /// How many cells are in reach. While each falls short, the queue keeps the reach that it had at its longest.
    within: usize,
    /// How many refusals show nothing yet, because the cells that are left may have what the others lack.
    excused: u32,
    refusals: u32,
    next_at: Time,
}

impl Asker {
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// Whom to ask, and the number by which to know the answer.
    pub fn ask(&mut self, now: Time, schedulers: Schedulers, reach: Reach) -> Option<(NodeId, u32)> {
        self.asked = self.asked.wrapping_add(1);
        self.next_at = now + ANSWER_TIMEOUT;
        let lap = cells(schedulers.pool.len());
        let (within, excused) = match reach {
            Reach::Nearby { cores, waited, move_time } => {
                let wait_per_cell = WAIT_PER_CELL.max(move_time * MOVES_PER_CELL);
                let further = u128::from(cores / CORES_PER_CELL) + waited.as_micros() / wait_per_cell.as_micros();
                (NEAR_CELLS + further as usize, 0)
            }
            Reach::Everywhere => (usize::MAX, lap as u32 - 1),
        };
        self.excused = excused;
        self.within = if std::mem::take(&mut self.fell_short) { self.within.max(within) } else { within };
        self.cell = Some(self.cell + 1).filter(|next| *next < self.within.min(lap)).unwrap_or(0);
        // Neighbours in the pool would grant the same room, so every other one is asked, until one is silent.
        self.side ^= usize::from(std::mem::replace(&mut self.is_unanswered, true) || lap == 1);
        let nth = 2 * self.cell + self.side;
        Some((schedulers.nth(nth)?, self.asked))
    }

    pub fn is_current(&self, number: u32) -> bool {
        number == self.asked
    }

    /// Credit that `was_spare`, because its work item had started meanwhile, is no sign that the cluster is full.
    pub fn handle_answer(&mut self, now: Time, wanted: u32, used: u32, was_spare: bool) {
        (self.fell_short, self.is_unanswered) = ((1..wanted).contains(&used), false);
        self.refusals = match (used > 0, was_spare) {
            (true, _) => 0,
            (false, true) => self.excused + 1,
            (false, false) => self.refusals.saturating_add(1),
        };
        let pause = MIN_PAUSE.saturating_mul((1 << self.refusals.saturating_sub(self.excused).min(16)) / 2);
        self.next_at = now + pause.min(MAX_PAUSE);
    }

    /// Something that may change the answer has happened.
    pub fn hurry(&mut self) {
        if self.refusals > self.excused {
            (self.refusals, self.next_at) = (0, Time(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use upwell_protocol::{BundleSlot, CallerId, Epoch, Resources, ShardId, TaskId};

    use super::*;

    /// The schedulers that one node asks in the long run, and the number of nodes that report to those.
    fn asked(pool_size: u32, reach: Reach) -> (usize, usize) {
        let (pool, mut asker): (Vec<_>, _) = ((0..pool_size).map(NodeId).collect(), Asker::default());
        let of = |first| Schedulers { pool: &pool, first };
        let ask = |_| {
            let (scheduler, _) = asker.ask(Time(0), of(7), reach).unwrap();
            asker.handle_answer(Time(0), 1, 0, false);
            scheduler
        };
        let asked: BTreeSet<_> = (0..1000).map(ask).collect();
        (asked.len(), (0..8 * pool_size).filter(|node| of(*node as usize).own().any(|to| asked.contains(&to))).count())
    }

    #[test]
    fn a_node_with_many_bundles_reports_only_what_has_changed() {
        let (mut local, mut reporter, bundle) =
            (Local::new(Resources::cpus(200)), Reporter::default(), Resources::cpus(1));
        let caller = CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 };
        let bundle_slot = |position| {
            [(BundleSlot { group: TaskId { caller, position }.group(), bundle: Some(0) }, &bundle)].into_iter()
        };
        let open = |local: &mut Local, group| {
            local
                .reserve(TaskId { caller, position: group }.group(), bundle_slot(group))
                .then(|| local.open(bundle_slot(group)))
                .unwrap()
        };
        (0..100).for_each(|group| open(&mut local, group));
        let PlacementMessage::BusyReport(mut known, _) = reporter.report(Time(0), &mut local) else { panic!() };
        open(&mut local, 100);
        local.release(bundle_slot(7), true);
        let PlacementMessage::Changes { since, load, .. } = reporter.report(Time(1), &mut local) else { panic!() };
        assert_eq!((since, load.free.other.len()), (known.generation, 8));
        known.apply(&load);
        assert_eq!(known, Load { changed: None, ..local.load().clone() });
        reporter.report_all();
        assert!(matches!(reporter.report(Time(2), &mut local), PlacementMessage::Report(_)));
    }

    #[test]
    fn a_node_that_keeps_waking_late_says_that_it_is_starved() {
        let (mut local, mut reporter) = (Local::new(Resources::cpus(1)), Reporter::default());
        let said = [0, 5_000, 0, 0, 0, 0, 500, 500, 500, 0, 0, 0, 0].map(|late_ms| {
            let report = reporter.poll(reporter.deadline(&local) + Duration::from_millis(late_ms), &mut local);
            u8::from(matches!(report, Some(PlacementMessage::StrainedReport { strain, .. }) if strain.is_starved))
        });
        assert_eq!(said, [0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 0]);
    }

    #[test]
    fn brief_spillback_goes_to_as_few_nodes_in_a_large_cluster_as_in_a_small_one() {
        let brief = Reach::Nearby { cores: 3, waited: Duration::ZERO, move_time: Duration::ZERO };
        assert_eq!([2, 26, 250].map(|pool_size| asked(pool_size, brief)), [(2, 16), (2, 32), (2, 32)]);
    }

    #[test]
    fn a_queue_that_shrinks_as_it_spreads_goes_on_outwards() {
        let (pool, mut asker): (Vec<_>, _) = ((0..14).map(NodeId).collect(), Asker::default());
        let asked = (1..=100).rev().step_by(16).map(|work_items| {
            let reach = Reach::Nearby { cores: work_items, waited: Duration::ZERO, move_time: Duration::ZERO };
            let (scheduler, _) = asker.ask(Time(0), Schedulers { pool: &pool, first: 0 }, reach).unwrap();
            asker.handle_answer(Time(0), work_items, work_items.min(16), false);
            scheduler
        });
        assert_eq!(asked.collect::<BTreeSet<_>>().len(), 7);
    }

    #[test]
    fn a_long_queue_a_long_wait_and_an_actor_each_reach_every_node() {
        let long_queue = Reach::Nearby { cores: 10_000, waited: Duration::ZERO, move_time: Duration::ZERO };
        let long_wait = Reach::Nearby { cores: 1, waited: Duration::from_secs(3), move_time: Duration::ZERO };
        for reach in [long_queue, long_wait, Reach::Everywhere] {
            assert_eq!([4, 250].map(|pool_size| asked(pool_size, reach)), [(2, 32), (125, 2000)]);
        }
    }
}
