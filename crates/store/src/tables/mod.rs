//! What a shard's log means: lineage, values, holds, actors' logs and names.
//!
//! The tables are a deterministic function of the records applied to them. Only a primary has them; a promoted copy
//! rebuilds them from a snapshot and the records after it. Nothing here may act on the order of a hash map, because
//! that order differs after a snapshot is loaded.
//!
//! Begin with `record`, which lists all that a log or a shard message can say. `transitions` passes each record, and
//! `delivery` each shard message, to the module that it concerns.

mod abandonment;
mod absences;
mod actor;
mod actor_messages;
pub mod appends;
mod background;
mod call_queues;
mod cancel;
mod chains;
mod crashes;
mod debts;
mod delivery;
mod dependencies;
mod extension;
mod groups;
mod inexact;
mod invariants;
mod job_identities;
mod job_output;
pub mod jobs;
mod leases;
mod loss;
mod metrics;
pub mod name_leases;
mod names;
mod objects;
pub mod orphan_sets;
mod output_snapshots;
mod per_step;
mod places;
mod prints;
mod progress;
mod record;
mod ref_batch;
mod restarts;
mod retained_log;
mod savepoints;
mod script_lines;
mod shard_outbox;
mod sources;
mod stops;
mod streams;
mod submissions;
mod succession;
mod transitions;
mod unwinding;
mod warnings;
mod waypoints;
mod work_item;
mod work_items;

use std::hash::Hash;

use std::collections::{BTreeMap, BTreeSet};

pub use abandonment::Reach;
pub use absences::Absences;
pub use actor::Actor;
pub use background::{Background, Extent};
pub use crashes::{Crash, During};
pub use extension::Extension;
pub use groups::{Decision, Displacement, Groups, Reservation, Round, Stage};
pub use leases::{Lease, Leases, RETENTION_TICKS};
pub use objects::{Marks, Objects, RecoverySource};
pub use output_snapshots::{Begun, Chain, Link};
pub use record::{By, Envelope, MoveReason, Record, Slot};
pub use savepoints::{Prefix, Savepoint};
use serde::{Deserialize, Serialize};
pub use shard_outbox::{Channel, ShardOutbox};
pub use sources::Sources;
pub use stops::Stops;
pub use streams::is_news;
pub use unwinding::{MAX_UNWINDINGS, Unwinding};
use upwell_protocol::{ActorId, BlobId, CallerId, Cancel, GroupId, Lsn, Map, ObjectId, ShardId, Spec, TaskId, codec};
pub use warnings::Warnings;
pub use work_item::{Act, Answer, Event, Progress, Step, StepId, WorkItem};

/// As many holds as fill this many parts of a shard message take some milliseconds to give up.
const PARTS_PER_RELEASE: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub struct Tables {
    shard: ShardId,
    registry: ShardId,
    objects: Objects,
    #[serde(rename = "jobs")]
    work_items: work_items::WorkItems,
    /// For each submission that cannot go yet, how many values it lacks.
    lacking: Map<TaskId, u32>,
    /// How many of the submissions made here are still to be answered, wherever they are.
    unfinished: u64,
    chains: chains::Chains,
    #[serde(rename = "lanes")]
    call_queues: call_queues::CallQueues,
    /// Where the actors that left this shard went.
    forwards: Map<ActorId, ShardId>,
    leases: Leases,
    names: names::Names,
    succession: succession::Succession,
    groups: Groups,
    #[serde(rename = "estates")]
    orphan_sets: orphan_sets::OrphanSets,
    absences: Absences,
    #[serde(rename = "post")]
    shard_outbox: ShardOutbox,
    #[serde(rename = "luggage")]
    ref_batch: ref_batch::RefBatch,
    expectations: loss::Expectations,
    streams: BTreeMap<TaskId, streams::Stream>,
    warnings: Warnings,
    #[serde(with = "upwell_protocol::codec::appended")]
    sources: Sources,
    #[serde(with = "upwell_protocol::codec::appended")]
    stops: Stops,
    /// That of the last primary, by whose rules its records are applied. It is zero for format 35.
    #[serde(with = "upwell_protocol::codec::appended")]
    format: u32,
    #[serde(with = "upwell_protocol::codec::appended")]
    name_leases: name_leases::NameLeases,
    #[serde(with = "upwell_protocol::codec::appended")]
    destinations: orphan_sets::Destinations,
    #[serde(with = "upwell_protocol::codec::appended")]
    appends: appends::Appends,
    #[serde(with = "upwell_protocol::codec::appended", rename = "submitted_jobs")]
    jobs: jobs::Jobs,
    #[serde(with = "upwell_protocol::codec::appended")]
    metrics: metrics::Metrics,
    /// Those that may still have actors.
    #[serde(with = "upwell_protocol::codec::appended")]
    deleted_jobs: BTreeSet<CallerId>,
    #[serde(with = "upwell_protocol::codec::appended")]
    prints: per_step::PerStep<prints::Printed>,
    #[serde(with = "upwell_protocol::codec::appended")]
    job_identities: job_identities::JobIdentities,
    /// The cancellations that have overtaken their calls.
    #[serde(with = "upwell_protocol::codec::appended")]
    early_cancels: BTreeMap<ActorId, Vec<(Cancel, actor::Turn)>>,
    /// Of the jobs that may still be replayed, from format 39 on.
    #[serde(with = "upwell_protocol::codec::appended")]
    script_lines: BTreeMap<CallerId, script_lines::ScriptLines>,
}

/// What the primary must act on after a record. A replay of the log ignores these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Sealed(ObjectId),
    /// The work item has its arguments, and needs a place to run.
    Ready(TaskId),
    /// A new task lacks some of its arguments, but can run on only one node.
    Pinned(TaskId),
    /// A task of this shard's that had gone to another has ended.
    Returned(TaskId),
    /// Such a task has been sent further.
    PassedOn(TaskId),
    /// The actor may have new steps.
    Called(TaskId),
    /// The work item's worker must go: for good if the work item is dead or gone, and otherwise to be replaced.
    Stopped(TaskId),
    /// The work item cannot be restored on this node, and needs another.
    Misplaced(TaskId),
    /// The actor is about to be stopped because its last handle has gone, and it asked to be told first.
    Dismissed(TaskId),
    Cancelled(StepId),
    /// This many shard messages have now been written to that shard.
    Posted(ShardId, u64),
    /// The same, but nobody is waiting for the last of them.
    PostedAtLeisure(ShardId, u64),
    /// A shard message to that shard has a result or an argument that is this blob, which is this shard's own.
    BlobMentioned(BlobId, ShardId),
    BlobFreed(BlobId),
    /// A shard message to that shard has this value, which is small enough to be sent twice.
    Forwardable(ObjectId, ShardId),
    /// What this shard's node is to reserve for the group has changed.
    Reserved(GroupId),
    /// The group has ended, and its work items here must too.
    Disbanded(GroupId),
    /// Some shard has work for this group of an absent driver's.
    GroupNeeded(GroupId),
    /// The group is whole or has ended, and so has no use for the room that it once had here.
    RoomDeclined(GroupId),
    Displacement(GroupId, Displacement),
    AbsencesChanged,
    /// A driver that made actors has gone.
    Departed(CallerId),
    /// The driver's shard asks whether any of its program's work is here.
    Polled(CallerId, orphan_sets::Poll),
    Answered(orphan_sets::Answer),
    /// The driver has a new warning, at this index among its own.
    Warned(CallerId, usize),
    /// The script of this driver's job has its result.
    JobEnded(CallerId),
}

/// A hash table never shrinks by itself, so one burst would set a node's memory for the rest of its life.
fn shrink_if_sparse<K: Hash + Eq, V>(map: &mut Map<K, V>) {
    const NEGLIGIBLE_ENTRIES: usize = 64 << 10;
    if map.capacity() > NEGLIGIBLE_ENTRIES.max(16 * map.len()) {
        map.shrink_to(2 * map.len());
    }
}

impl Tables {
    pub fn new(shard: ShardId, registry: ShardId) -> Self {
        Tables {
            shard,
            registry,
            objects: Objects::new(shard),
            work_items: work_items::WorkItems::default(),
            lacking: Map::default(),
            unfinished: 0,
            chains: chains::Chains::default(),
            call_queues: call_queues::CallQueues::default(),
            forwards: Map::default(),
            leases: Leases::default(),
            names: names::Names::default(),
            succession: succession::Succession::default(),
            groups: Groups::default(),
            orphan_sets: orphan_sets::OrphanSets::default(),
            absences: Absences::default(),
            shard_outbox: ShardOutbox::default(),
            ref_batch: ref_batch::RefBatch::default(),
            expectations: loss::Expectations::default(),
            streams: BTreeMap::new(),
            warnings: Warnings::default(),
            sources: Sources::default(),
            stops: Stops::default(),
            format: 0,
            appends: appends::Appends::default(),
            jobs: jobs::Jobs::default(),
            metrics: metrics::Metrics::default(),
            deleted_jobs: BTreeSet::new(),
            prints: per_step::PerStep::default(),
            script_lines: BTreeMap::new(),
            job_identities: job_identities::JobIdentities::default(),
            early_cancels: BTreeMap::new(),
            name_leases: name_leases::NameLeases::default(),
            destinations: orphan_sets::Destinations::default(),
        }
    }

    /// Call before applying any record. Without limits, tables keep every work item open and send every shard message
    /// whole.
    pub fn limit(&mut self, max_open_work_items: usize, max_shard_message_bytes: usize) {
        self.work_items.encode_beyond(max_open_work_items);
        self.shard_outbox.max_part_bytes.get_or_insert(max_shard_message_bytes);
    }

    /// Applies encoded records that an earlier primary wrote, and shows each to `before` first.
    pub fn replay(&mut self, mut batch: &[u8], before: impl Fn(&Self, &Record)) -> Result<(), codec::Malformed> {
        let mut effects = Vec::new();
        while !batch.is_empty() {
            let record;
            (record, batch) = codec::decode_first(batch)?;
            before(self, &record);
            self.apply(record, Lsn(0), &mut effects);
            effects.clear();
        }
        Ok(())
    }

    pub fn apply(&mut self, record: Record, lsn: Lsn, effects: &mut Vec<Effect>) {
        transitions::apply(delivery::Delivery { tables: self, lsn, effects }, record);
        self.work_items.tidy();
        self.objects.tidy();
        shrink_if_sparse(&mut self.lacking);
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn objects(&self) -> &Objects {
        &self.objects
    }

    pub fn leases(&self) -> &Leases {
        &self.leases
    }

    pub fn appends(&self) -> &appends::Appends {
        &self.appends
    }

    pub fn jobs(&self) -> &jobs::Jobs {
        &self.jobs
    }

    pub fn deleted_jobs(&self) -> &BTreeSet<CallerId> {
        &self.deleted_jobs
    }

    pub fn metrics(&self) -> &metrics::Metrics {
        &self.metrics
    }

    pub fn sources(&self) -> &Sources {
        &self.sources
    }

    pub fn stops(&self) -> &Stops {
        &self.stops
    }

    pub fn warnings(&self) -> &Warnings {
        &self.warnings
    }

    pub fn absences(&self) -> &Absences {
        &self.absences
    }

    pub fn groups(&self) -> &Groups {
        &self.groups
    }

    pub fn shard_outbox(&self) -> &ShardOutbox {
        &self.shard_outbox
    }

    /// A work item that is here and alive.
    pub fn work_item(&self, id: TaskId) -> Option<&WorkItem> {
        self.work_items.get(&id).filter(|work_item| !work_item.is_dead())
    }

    pub fn work_item_or_tombstone(&self, id: TaskId) -> Option<&WorkItem> {
        self.work_items.get(&id)
    }

    /// Every work item but the far end of a long queue, in no particular order.
    pub fn open_work_items(&self) -> impl Iterator<Item = &WorkItem> {
        self.work_items.open().map(|(_, work_item)| work_item)
    }

    /// A sample of the tasks that [`Tables::open_work_items`] leaves out, each with how many it stands for.
    pub fn sample_encoded_work_items(&self, limit: usize) -> impl Iterator<Item = (WorkItem, f64)> {
        self.work_items.sample_encoded_queue(limit)
    }

    /// The tasks of one driver that [`Tables::open_work_items`] leaves out.
    pub fn encoded_work_items_of(&self, driver: CallerId) -> impl Iterator<Item = WorkItem> {
        self.work_items.encoded_of(driver)
    }

    /// The calls that wait for an argument, or are behind one that does, in no particular order.
    pub fn unsent_calls(&self) -> impl Iterator<Item = &Spec> {
        self.call_queues.unsent()
    }

    pub fn step(&self, id: StepId) -> Option<&Step> {
        self.work_items.get(&id.work_item)?.step(id.index)
    }

    /// How this step has been cancelled, if it has been and is still open.
    pub fn cancellation(&self, id: StepId) -> Option<Cancel> {
        self.work_item(id.work_item)?.extension.as_ref()?.cancelled.get(&id.index).copied()
    }

    /// Whether this is an unfinished call that was made here.
    pub fn is_call(&self, task: TaskId) -> bool {
        self.call_queues.find(task).is_some()
    }

    /// Whether a submission with this ID is here, or has left and is still being kept track of.
    pub fn is_under_way(&self, task: TaskId) -> bool {
        let has_left = self.expectations.leg(task).is_some() || self.forwards.contains_key(&task.actor());
        has_left || self.work_items.contains_key(&task) || self.is_call(task)
    }

    pub fn registry(&self) -> ShardId {
        self.registry
    }

    pub fn name_route(&self) -> &[ShardId] {
        &self.names.route
    }

    pub fn unfinished(&self) -> u64 {
        self.unfinished
    }

    pub fn work_item_count(&self) -> usize {
        self.work_items.len()
    }

    /// A rough measure of how large a snapshot would be.
    pub fn entry_count(&self) -> usize {
        let shard_messages: usize = self.shard_outbox.channels().map(|(_, channel)| channel.outbox.len()).sum();
        self.work_items.len() + self.objects.count() + shard_messages
    }

    pub fn lacks_arguments(&self, work_item: TaskId) -> bool {
        self.lacking.contains_key(&work_item)
    }

    /// Every work item for which [`Effect::Ready`] has been given: actors first, then each caller's oldest.
    pub fn ready_work_items(&self) -> Vec<TaskId> {
        let open = self
            .work_items
            .open()
            .filter(|(_, work_item)| !work_item.is_dead())
            .map(|(id, work_item)| (work_item.actor.is_none(), *id));
        let all = open.chain(self.work_items.encoded().map(|id| (true, id)));
        let mut ready: Vec<_> = all.filter(|(_, id)| !self.lacking.contains_key(id)).collect();
        ready.sort_unstable();
        ready.into_iter().map(|(_, id)| id).collect()
    }

    /// Those of one placement group. Any other finds out about its group when it becomes ready.
    pub fn ready_work_items_in(&self, group: GroupId) -> Vec<TaskId> {
        let living = self.work_items.in_group(group).filter(|(_, work_item)| !work_item.is_dead());
        living.map(|(id, _)| id).filter(|id| !self.lacking.contains_key(id)).collect()
    }

    /// This shard's best guess at where the actor is.
    pub fn host(&self, actor: ActorId) -> ShardId {
        let heard = self.objects.host(actor).filter(|host| *host != self.shard);
        if self.work_items.actor(actor).is_some() { self.shard } else { heard.unwrap_or_else(|| self.next_hop(actor)) }
    }

    fn hold_through(&mut self, id: ObjectId, route: &[ShardId]) {
        let is_open = |shard: &ShardId| *shard != self.shard && !self.shard_outbox.is_closed(*shard);
        let route = route.iter().copied().filter(|shard| id.owner() != self.shard && is_open(shard)).collect();
        self.objects.hold_through(id, route);
    }

    /// How many holds one record may give up. Later [`Record::Settle`]s see to the rest.
    fn release_ration(&self) -> usize {
        self.shard_outbox.ids_per_part().saturating_mul(PARTS_PER_RELEASE)
    }

    /// Following these hops from any shard ends at the actor or, if it has ended, at its owner.
    fn next_hop(&self, actor: ActorId) -> ShardId {
        self.forwards.get(&actor).copied().unwrap_or(actor.owner())
    }
}
