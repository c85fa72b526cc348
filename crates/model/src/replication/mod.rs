//! One shard on three machines: saving, promotion, repair, the way home, and total loss.
//!
//! This is a model of the design, kept in step with the code by hand. It leaves out:
//!
//! - Raft. The coordinator is one state machine that never forgets, though it may be slow, and wrong about deaths.
//! - Snapshots, batching, timers, the layout of the disk and lost shards.
//! - Blobs, but for one that the shard has needed from the start, and one that travels with its record. Each passes in
//!   one step, and only from the primary.
//! - Messages between copies. An entry or a receipt passes in one step, if both ends would take it then. A lost or late
//!   message is a step that is not taken, or not yet. Requests to the coordinator do stay in flight.
//! - With `disk` durability, a follower's sync as a step of its own. It syncs when it sends a receipt.
//! - Views that are stale on arrival. A node may keep a view for any time, but the next that it sees is the latest.
//! - Choice. Of two backups the lower is promoted, and the coordinator takes one request at a time.

mod cluster;
mod coordinator;
mod copy;
mod log;

use stateright::{Model, Property};

use self::cluster::{Cluster, Step};
use self::coordinator::Part;
use self::copy::Role;

const NODES: usize = 3;
const HOME: Node = 0;

type Node = usize;

pub const NEVER_LOST: &str = "every new primary has all that was saved";
pub const REPLICATED_IS_KEPT: &str = "every primary and backup has all that was mirrored, unless all copies lost power";
pub const NEVER_FORKED: &str = "no two primaries save different entries at one position";
pub const BACKUPS_ARE_COMPLETE: &str = "every backup has all that was saved";
pub const BLOB_IS_KEPT: &str = "every primary and backup has the blob";
pub const ATTACHMENT_IS_KEPT: &str = "every primary and backup has the attachment, if its record is shown or inherited";
pub const HEALS: &str = "once nothing more can happen, the shard is at home, at full strength and all saved";

pub const TWO_PRIMARIES: &str = "two nodes both act as primary";
pub const DIVERGED: &str = "a follower has an entry where its primary has another";
pub const SAVED_AWAY: &str = "a stand-in has saved a record";
pub const HANDED_BACK: &str = "the home node saves again after a stand-in";
pub const AWAITS_REPLICA_REPORTS: &str = "a shard with no primary has been offered an incomplete log";
pub const GOES_ON_WITHOUT: &str = "a copy that has restarted leads again, though no other has joined";
pub const BETWEEN_MARKS: &str = "a record is mirrored and not saved";
pub const TAIL_LOST: &str = "the shard is whole again, after every copy lost power between the two marks";
pub const AWAITS_ATTACHMENT: &str = "a backup has written an entry and lacks its attachment";
pub const LEFT_BEHIND: &str = "a record is saved without a copy that still takes itself for a backup";
pub const EVICTED: &str = "a copy has been evicted";

#[derive(Clone, Copy, Debug)]
pub struct Replication {
    /// 2 or 3. With 2, there is a spare node, and copies are deleted.
    pub copies: usize,
    /// Whether to start before the first backup is in sync, rather than at full strength.
    pub from_founding: bool,
    /// `memory` durability, rather than `disk`.
    pub in_memory: bool,
    /// A node that is killed knows that it has lost nothing. That makes for several times as many states.
    pub has_watermarks: bool,
    pub has_blob: bool,
    /// The last write names a blob that is still on its way to the copies.
    pub attaches: bool,
    pub budget: Budget,
    pub defect: Option<Defect>,
}

/// How often each may happen in one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub writes: u8,
    /// Real or supposed.
    pub deaths: u8,
    pub power_cuts: u8,
    pub evictions: u8,
    /// A backup is found silent or, where there is a spare node, any node slow.
    pub slowdowns: u8,
    /// A shard saves with as few as two copies, so it is sure to survive only one.
    pub bad_disks: u8,
}

/// A defence to take away, to show that the checker would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    SavesWithoutBackups,
    SavesWithoutClosingLearners,
    SavesAlone,
    DemotesBeforeTheCommit,
    AcknowledgesBeforeSyncing,
    NoFence,
    PromotesLearners,
    ProvesOnOldReceipts,
    TakesTheFirstReplicaReport,
    TakesAnyTwoReplicaReports,
    FeedsTheLogBeforeTheBlob,
    ReplicatesInTheProcess,
    ProvesWithoutWhatIsReplicated,
    CountsAnEntryWithoutItsAttachment,
    KeepsAnEntryWithoutItsAttachment,
    DropsAnAttachmentBeforeItsSeal,
    SavesAReplicatedAttachment,
}

impl Replication {
    fn has(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }
}

impl Model for Replication {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        let founded = Cluster::founded(self);
        vec![if self.from_founding { founded } else { founded.settled(self) }]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        cluster.routine_steps(self, steps);
        cluster.budgeted_steps(self, steps);
    }

    fn next_state(&self, cluster: &Cluster, step: Step) -> Option<Cluster> {
        Some(cluster.after(self, step)).filter(|next| next != cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_LOST, |_, cluster: &Cluster| {
                !cluster.coordinator.config.lost
                    && holders(cluster, Part::Primary).all(|copy| copy.log.extends(cluster.saved))
            }),
            Property::always(REPLICATED_IS_KEPT, |_, cluster: &Cluster| {
                let mut in_sync = holders(cluster, Part::Primary).chain(holders(cluster, Part::Backup));
                in_sync.all(|copy| copy.log.extends(cluster.replicated))
            }),
            Property::always(NEVER_FORKED, |_, cluster: &Cluster| !cluster.forked),
            Property::always(BACKUPS_ARE_COMPLETE, |_, cluster: &Cluster| {
                holders(cluster, Part::Backup).all(|copy| copy.log.extends(cluster.saved))
            }),
            Property::always(BLOB_IS_KEPT, |_, cluster: &Cluster| {
                holders(cluster, Part::Primary).chain(holders(cluster, Part::Backup)).all(|copy| !copy.lacks_blob)
            }),
            Property::always(ATTACHMENT_IS_KEPT, |model: &Replication, cluster: &Cluster| {
                let is_named = |copy: &copy::ShardCopy| {
                    let leads = matches!(copy.role, Role::Primary(_)) && copy.view == cluster.coordinator.config;
                    cluster.replicated.has(log::ATTACHING) || (leads && copy.log.has(log::ATTACHING))
                };
                let mut in_sync = holders(cluster, Part::Primary).chain(holders(cluster, Part::Backup));
                !model.attaches || cluster.may_lack_attachment || in_sync.all(|it| it.has_attachment || !is_named(it))
            }),
            Property::always(HEALS, |model, cluster| is_whole(model, cluster) || can_go_on(model, cluster)),
            Property::sometimes(TWO_PRIMARIES, |_, cluster: &Cluster| {
                cluster.copies.iter().filter(|copy| matches!(copy.role, Role::Primary(_))).count() > 1
            }),
            Property::sometimes(DIVERGED, |_, cluster: &Cluster| {
                holders(cluster, Part::Primary).any(|primary| {
                    let mut followers = holders(cluster, Part::Backup).chain(holders(cluster, Part::Learner));
                    followers.any(|copy| !primary.log.extends(copy.log) && !copy.log.extends(primary.log))
                })
            }),
            Property::sometimes(SAVED_AWAY, |_, cluster: &Cluster| {
                let config = cluster.coordinator.config;
                let is_new = |entry: log::Entry| entry.epoch == config.epoch && entry.record > 0;
                config.primary() > Some(HOME) && cluster.saved.entries().any(is_new)
            }),
            Property::sometimes(HANDED_BACK, |model, cluster: &Cluster| {
                cluster.coordinator.config.epoch > 2 && is_whole(model, cluster)
            }),
            Property::sometimes(AWAITS_REPLICA_REPORTS, |_, cluster: &Cluster| {
                cluster
                    .coordinator
                    .replica_reports
                    .iter()
                    .flatten()
                    .any(|replica_report| replica_report.reach < cluster.saved.tip())
            }),
            Property::sometimes(GOES_ON_WITHOUT, |_, cluster: &Cluster| {
                let is_alone = cluster.coordinator.living.iter().flatten().count() == 1;
                is_alone && holders(cluster, Part::Primary).any(|copy| copy.incarnation > 1)
            }),
            Property::sometimes(BETWEEN_MARKS, |_, cluster: &Cluster| !cluster.saved.extends(cluster.replicated)),
            Property::sometimes(TAIL_LOST, |model, cluster: &Cluster| {
                cluster.has_lost_tail && is_whole(model, cluster)
            }),
            Property::sometimes(AWAITS_ATTACHMENT, |model, cluster: &Cluster| {
                holders(cluster, Part::Backup).any(|copy| copy.whole(model) != copy.log && copy.log == copy.disk)
            }),
            Property::sometimes(LEFT_BEHIND, |_, cluster: &Cluster| {
                let mut backups =
                    (0..NODES).filter(|node| cluster.copies[*node].view.part(*node) == Some(Part::Backup));
                backups.any(|node| cluster.is_member(node) && !cluster.copies[node].log.extends(cluster.saved))
            }),
            Property::sometimes(EVICTED, |_, cluster: &Cluster| cluster.coordinator.barred.contains(&true)),
        ]
    }
}

/// The copies that have this part now, and have not restarted since they were given it.
fn holders(cluster: &Cluster, part: Part) -> impl Iterator<Item = &copy::ShardCopy> {
    cluster.coordinator.config.all(part).filter(|node| cluster.is_member(*node)).map(|node| &cluster.copies[node])
}

fn is_whole(model: &Replication, cluster: &Cluster) -> bool {
    let config = cluster.coordinator.config;
    let all_saved = cluster.copies[HOME].log == cluster.saved && cluster.saved.tip().epoch == config.epoch;
    config.primary() == Some(HOME) && config.backups() + 1 == model.copies && all_saved
}

fn can_go_on(model: &Replication, cluster: &Cluster) -> bool {
    let mut steps = Vec::new();
    cluster.routine_steps(model, &mut steps);
    steps.into_iter().any(|step| cluster.after(model, step) != *cluster)
}
