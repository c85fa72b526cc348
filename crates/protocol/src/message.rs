//! What nodes say to each other. Any message may be lost, repeated or overtaken.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BlobMessage, CallerId, Constraints, DependencyProbe, DiskSpace, Displaced, Duration, GroupId, NodeId, ObjectId,
    Peer, Piece, Resources, ShardId, Value, coordination, replication, session::Notice,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Coordination(coordination::Message),
    Replication(replication::Message),
    #[serde(rename = "Mail")]
    MessageBatch(MessageBatch),
    Placement(PlacementMessage),
    Blob(BlobMessage),
    Notice {
        driver: CallerId,
        notice: Notice,
    },
    /// Asks for an [`Message::Echo`], to find out whether the link works.
    Probe,
    Echo,
    Relayed(Box<Relayed>),
    Dependency(Box<DependencyProbe>),
    /// To the primaries of the shards of which the sender has a copy.
    DiskSpace(DiskSpace),
    #[serde(rename = "AdvanceMail")]
    AdvanceMessageBatch(Box<AdvanceMessageBatch>),
    #[serde(rename = "Attestation")]
    FollowerAck(replication::FollowerAck),
    Forwarded(Box<Forwarded>),
    /// From one runtime to another. No core is given it, so no recording has it.
    RootKeys(Vec<RootKey>),
    /// To the same as [`Message::DiskSpace`], and repeated: the sender is writing a log again, which will free room.
    RewritingLog,
    /// From one runtime to another: a piece for which no connection of its own could be opened, and its receipt.
    Piece {
        ticket: u64,
        piece: Box<Piece>,
        bytes: Bytes,
    },
    PieceReceipt {
        ticket: u64,
        has_arrived: bool,
    },
    /// A [`Message::Relayed`] whose relay may need a relay. It may go to this many more.
    RelayedOnward {
        relayed: Box<Relayed>,
        relays_left: u8,
    },
    /// From one runtime to another.
    Clock(ClockReading),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// By the sender's own monotonic clock.
    pub sent_ns: i64,
    /// The same of the reading that this answers.
    pub answers_ns: Option<i64>,
    /// The cluster's, as the sender has it.
    pub wall_ns: i64,
    /// For how long that clock has been kept without a break.
    pub age_ns: i64,
}

/// Output snapshots that may hold a secret are encrypted by keys that are derived from one. It is never stored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RootKey {
    pub made_at_us: u64,
    pub bytes: [u8; 32],
}

impl std::fmt::Debug for RootKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "RootKey({})", self.made_at_us)
    }
}

/// A small value that `to` has asked for, and that is saved already, in `from` or in the shard that made it. So it need
/// not wait for the save of the shard message that answers. This is only a shortcut: that shard message follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forwarded {
    pub from: ShardId,
    pub to: ShardId,
    pub object: ObjectId,
    pub value: Value,
}

/// A message on its way through a third node. It is the same on every hop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relayed {
    pub from: Peer,
    pub to: Peer,
    pub message: Relayable,
}

/// The messages that may go round a broken link. Coordination and replication have their own answers to one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Relayable {
    #[serde(rename = "Mail")]
    MessageBatch(MessageBatch),
    Placement(PlacementMessage),
    Notice {
        driver: CallerId,
        notice: Notice,
    },
    Probe,
    Echo,
}

impl From<Relayable> for Message {
    fn from(message: Relayable) -> Self {
        match message {
            Relayable::MessageBatch(message_batch) => Message::MessageBatch(message_batch),
            Relayable::Placement(message) => Message::Placement(message),
            Relayable::Notice { driver, notice } => Message::Notice { driver, notice },
            Relayable::Probe => Message::Probe,
            Relayable::Echo => Message::Echo,
        }
    }
}

/// Shard messages between two shards, which arrive exactly once and in order because both ends log them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MessageBatch {
    pub from: ShardId,
    pub to: ShardId,
    /// The version of the sender's view. The shard messages may follow from anything that was done under it.
    pub view: u64,
    /// How many of `to`'s shard messages `from` has saved.
    pub acknowledged: u64,
    /// How many shard messages came before these.
    pub first: u64,
    /// Each is encoded, since only the store knows what a shard message is.
    #[serde(rename = "letters")]
    pub shard_messages: Vec<Bytes>,
    pub inquiry: Option<Inquiry>,
}

/// Shard messages that their sender has yet to save. They may be read once the condition is met, and follow as
/// [`MessageBatch`] anyway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvanceMessageBatch {
    #[serde(rename = "mail")]
    pub message_batch: MessageBatch,
    pub condition: replication::SaveCondition,
}

/// Shard messages are sent again only once they are known to be lost. A sender that has waited long asks, and numbers
/// its questions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// Have the `first` shard messages all come? If so, the answer is an ordinary acknowledgement.
    Question(u64),
    Gap {
        question: u64,
        received: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlacementMessage {
    Report(Load),
    #[serde(rename = "Overflow")]
    Spillback {
        ticket: u64,
        wants: Vec<Want>,
    },
    /// For each want in turn, the nodes that may be sent work items of its shape, and how many.
    Credit {
        ticket: u64,
        grants: Vec<Vec<(NodeId, u32)>>,
    },
    Survey {
        ticket: u64,
        /// The first of the asker's groups that have long held some of their bundles and lacked others.
        stuck: Option<GroupId>,
        /// The asker's.
        displaced: Vec<Displaced>,
    },
    Surveyed {
        ticket: u64,
        free: Vec<(NodeId, Resources)>,
        /// The first such group that anyone has named lately.
        stuck: Option<GroupId>,
        /// Those that anyone has named lately.
        displaced: Vec<Displaced>,
    },
    /// Tasks or calls of this function, which that shard submitted, are backing up at the sender.
    Late {
        shard: ShardId,
        driver: CallerId,
        function: String,
    },
    /// From a shard that is recomputing lost values: how busy is the cluster?
    Gauge(ShardId),
    Gauged {
        shard: ShardId,
        free_percent: u8,
    },
    /// In place of a [`PlacementMessage::Report`], from a node that has a queue or long tasks.
    BusyReport(Load, Outlook),
    /// In place of an [`PlacementMessage::Spillback`]. Each want that is overdue is granted a share of
    /// other nodes whatever other lines have queued there.
    Overdue {
        ticket: u64,
        wants: Vec<(Want, Option<Overdue>)>,
    },
    /// From a shard whose placement groups find no free room.
    Prospect(ShardId),
    Prospects {
        shard: ShardId,
        prospects: Vec<Prospect>,
    },
    /// To a node that is about to be asked for bundles of this group: save up for them, for at most so long.
    SaveUp {
        group: GroupId,
        #[serde(rename = "patience")]
        max_wait: Duration,
    },
    /// From a node with many bundles: a report with only those resources that have changed since the generation
    /// `since`.
    Changes {
        since: u32,
        load: Load,
        outlook: Outlook,
    },
    /// From a scheduler that does not have that generation, or that expected a report and has had none.
    ReportAll,
    /// As `Overdue`, where some must leave. Each comes with how long it has waited without its node saving up for it.
    ShutOut {
        ticket: u64,
        wants: Vec<(Want, Option<Overdue>, Duration)>,
    },
    /// In place of any other report, from a node that has a [`Strain`]. With `since`, it has only the changes.
    StrainedReport {
        since: Option<u32>,
        load: Box<Load>,
        outlook: Outlook,
        strain: Strain,
    },
    /// From a node that could pass on running actors. Each is to go only where its share of the cores would be larger.
    Rebalance {
        want: Want,
        /// How many the node has in all. `None` if they would be better off on any node with room.
        actors: Option<u32>,
    },
    /// The answer.
    Vacancies {
        shape: Shape,
        grants: Vec<(NodeId, u32)>,
    },
    /// From a node that this shard has sent tasks, and whose own keep it busy: send no more without asking.
    Full(ShardId),
    /// As `StrainedReport`, from a node that [is cramped](Strain::is_cramped).
    CrampedReport {
        since: Option<u32>,
        load: Box<Load>,
        outlook: Outlook,
        strain: Strain,
    },
}

/// Why a node has less to offer than its free resources say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// Actors keep cores busy that they have not reserved, or its own stream of tasks does. It takes only overdue ones.
    pub is_crowded: bool,
    /// It has no worker to spare, and none comes.
    pub is_cold: bool,
    /// The node itself is kept waiting for a core.
    pub is_starved: bool,
    /// The CPU that displaced actors have asked for, but have left to tasks or could not have.
    pub owed_cpu: i64,
    /// How much of that new actors may not have.
    pub withheld_cpu: i64,
    /// Its machine has no memory for a displaced actor. It takes a [`PlacementMessage::CrampedReport`] to say so.
    #[serde(skip)]
    pub is_cramped: bool,
}

/// All that a global scheduler knows about a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub free: Resources,
    /// What would be free if every task there ended: all that actors do not hold.
    pub capacity: Resources,
    pub queued: u32,
    /// Where a hypervisor takes much of the cores' time, each counts for that much more.
    pub actors: u32,
    /// Its queue is short only because it keeps passing tasks on.
    pub is_overflowing: bool,
    /// Changes whenever any resource but CPU does. There may be thousands, which are too many to compare at every turn.
    #[serde(rename = "edition")]
    pub generation: u32,
    /// The names of those, if the node is keeping track.
    #[serde(skip)]
    pub changed: Option<BTreeSet<String>>,
    /// It travels in a [`PlacementMessage::StrainedReport`].
    #[serde(skip)]
    pub strain: Strain,
}

impl Load {
    /// The same for two loads of one node only if they are equal.
    pub fn outline(&self) -> impl Eq + use<> {
        let Load { queued, actors, is_overflowing, generation, strain, .. } = *self;
        (self.free.cpu, self.capacity.cpu, queued, actors, is_overflowing, generation, strain)
    }

    /// What is free for new actors and groups.
    pub fn vacant(&self) -> Resources {
        let withheld_cpu = self.strain.withheld_cpu.min(self.free.cpu).max(0);
        Resources { cpu: self.free.cpu - withheld_cpu, other: self.free.other.clone() }
    }

    pub fn has_vacancy_for(&self, needs: &Resources) -> bool {
        self.free.covers(needs) && (needs.cpu == 0 || needs.cpu <= self.free.cpu - self.strain.withheld_cpu)
    }

    /// Some of these have been taken or given back.
    pub fn note_change(&mut self, changed: &Resources) {
        self.generation = self.generation.wrapping_add(u32::from(!changed.other.is_empty()));
        self.changed.iter_mut().for_each(|names| names.extend(changed.other.keys().cloned()));
    }

    /// With only the resources that have changed since the last call, if it was keeping track. From now on it is.
    pub fn take_changes(&mut self) -> Option<Load> {
        let names = self.changed.replace(BTreeSet::new())?;
        Some(Load { free: self.free.among(&names), capacity: self.capacity.among(&names), changed: None, ..*self })
    }

    pub fn apply(&mut self, changes: &Load) {
        let merge = |old: &mut Resources, new: &Resources| {
            let mut merged = Resources { cpu: new.cpu, other: std::mem::take(&mut old.other) };
            merged.other.extend(new.other.clone());
            merged.drop_zeros(new);
            merged
        };
        let (free, capacity) = (merge(&mut self.free, &changes.free), merge(&mut self.capacity, &changes.capacity));
        *self = Load { free, capacity, changed: None, ..*changes };
    }

    pub fn grow(&mut self, more: &Resources) {
        self.free.add(more);
        self.capacity.add(more);
        self.note_change(more);
    }

    pub fn shrink(&mut self, less: &Resources) {
        self.free.subtract(less);
        self.capacity.subtract(less);
        self.note_change(less);
    }

    pub fn drop_zeros(&mut self, among: &Resources) {
        self.free.drop_zeros(among);
        self.capacity.drop_zeros(among);
    }
}

/// What tells whether work that finds no free room on a node would get its turn there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    pub queued: Vec<(Line, u32)>,
    /// What work items and placement groups have held for a while, and for how long.
    pub lasting: Vec<(Duration, Resources)>,
    /// What the suspended actors and groups of absent drivers will want back.
    pub on_loan: Resources,
}

/// A hash that stands for one program's work items of one shape. On a node, lines take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Line(pub u64);

impl Line {
    pub fn of(program: CallerId, shape: &Shape) -> Self {
        Line(xxhash_rust::xxh3::xxh3_64(&crate::codec::encode(&(program, shape))))
    }
}

/// Work items that have been waiting for a while.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Overdue {
    pub line: Line,
    /// They would not fit where they are even if every task there ended.
    pub must_leave: bool,
    /// They could not give back room that is on loan.
    pub is_for_good: bool,
}

/// What a node could save up for a placement group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prospect {
    pub node: NodeId,
    /// See [`Load::capacity`].
    pub capacity: Resources,
    /// See [`Outlook::lasting`].
    pub lasting: Vec<(Duration, Resources)>,
}

impl Prospect {
    /// What of the node's `total` is free, or has changed hands in this time.
    pub fn turnover_within(&self, total: &Resources, length: Duration) -> Resources {
        let mut room = total.clone();
        self.lasting.iter().filter(|(age, _)| *age >= length).for_each(|(_, held)| room.subtract(held));
        room
    }

    /// Counts this much as held for good.
    pub fn withhold(&mut self, taken: &Resources) {
        self.capacity.subtract(taken);
        match self.lasting.last_mut() {
            Some((Duration::MAX, held)) => held.add(taken),
            _ => self.lasting.push((Duration::MAX, taken.clone())),
        }
    }
}

/// Work items of one shape that a node would like to pass on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub shape: Shape,
    pub count: u32,
    /// Otherwise they have been passed on before, and go again only to where they can start at once.
    pub may_queue: bool,
    /// For work items that take less time than their move.
    #[serde(rename = "parcel")]
    pub spill_batch: Option<SpillBatch>,
}

impl Want {
    /// How many cores the work items are worth spreading over.
    pub fn cores(&self) -> u32 {
        self.count.div_ceil(self.spill_batch.map_or(1, |spill_batch| spill_batch.work_items.max(1)))
    }
}

/// Brief work items travel together, since one would not be worth its packets and saves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpillBatch {
    /// How many go to each core, at least.
    #[serde(rename = "jobs")]
    pub work_items: u32,
    /// About how long they are on their way, and so in nobody's report.
    pub takes: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shape {
    pub class: Class,
    #[serde(rename = "terms")]
    pub constraints: Constraints,
    /// If the constraints have a bundle slot, these go by its names.
    pub resources: Resources,
}

impl Shape {
    /// What a displaced actor needs of all that it cannot share. The widest is placed first, since the others fit in
    /// more places. GPUs count first, and memory last, since its unit is so small.
    pub fn displaced_width(&self) -> [i64; 3] {
        let mut width = [0_i64; 3];
        for (name, amount) in self.resources.other.iter().filter(|_| self.class == Class::DisplacedActor) {
            let kind = match name {
                _ if name.starts_with("GPU") => 0,
                _ if name.starts_with("memory") => 2,
                _ => 1,
            };
            width[kind] = width[kind].saturating_add(*amount);
        }
        width
    }

    pub fn gpus(&self) -> i64 {
        self.constraints
            .bundle_slot
            .map_or_else(|| self.resources.gpus(), |bundle_slot| bundle_slot.amount(&self.resources, "GPU"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// An actor that lost its machine. It would rather share a core than wait for one.
    DisplacedActor,
    Actor,
    Task,
}
