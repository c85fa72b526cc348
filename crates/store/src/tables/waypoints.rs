//! Takes a chain back to an earlier output snapshot, if every process that goes on from the last one ends itself.
//!
//! A *waypoint* is a snapshot since which the work item has made no call, item or reply. A process that goes on from
//! there reads afresh what has led to the crash, such as its own marker, and still agrees with all that others were
//! sent. It may repeat its latest side effects, so that is tried only once a replay has differed.

use serde::{Deserialize, Serialize};
use upwell_protocol::TaskId;

use super::Tables;
use super::output_snapshots::{self, Begun};
use super::record::Record;
use super::work_item::WorkItem;

/// Each may take two workers, and a marker is seldom followed by more changes than this.
const MAX_CHANGES: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Waypoints {
    /// The oldest first.
    list: Vec<Waypoint>,
    stage: Retreat,
    /// How many output snapshots a thread has waited for since the first waypoint. The others come by chance, and show
    /// no progress.
    changes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Waypoint {
    /// How many the chain had.
    deltas: usize,
    /// How many pieces of them the history had.
    turns: usize,
    begun: Vec<Begun>,
    changes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Retreat {
    #[default]
    Needless,
    /// The last output snapshot is doomed, and the chain is in reserve.
    Due,
    /// `from` counts changes, and `to` deltas.
    Made { from: usize, to: usize },
}

impl WorkItem {
    fn retreat(&self) -> Retreat {
        self.extension.as_ref().and_then(|it| it.waypoints.as_ref()).map_or(Retreat::Needless, |it| it.stage)
    }

    fn waypoints_mut(&mut self) -> Option<&mut Waypoints> {
        self.extension.as_mut()?.waypoints.as_deref_mut()
    }

    /// Whether to turn to its reserve is to go back to a waypoint.
    pub fn is_reserve_doomed(&self) -> bool {
        self.retreat() == Retreat::Due
    }

    /// If so, its replay is known to differ. Until its next output its chain keeps all holds, as it may go back again.
    pub fn has_gone_to_waypoint(&self) -> bool {
        matches!(self.retreat(), Retreat::Made { .. })
    }

    /// Whether it has gone back to a waypoint, and has an earlier one.
    pub fn can_go_further_back(&self) -> bool {
        let waypoints = self.extension.as_ref().and_then(|it| it.waypoints.as_ref());
        let first = waypoints.and_then(|it| it.list.first()).filter(|_| self.is_covered());
        matches!((self.retreat(), first), (Retreat::Made { to, .. }, Some(first)) if first.deltas < to)
    }

    pub(super) fn has_waypoints(&self) -> bool {
        self.is_covered() && self.extension.as_ref().is_some_and(|it| it.waypoints.is_some())
    }

    pub(super) fn forget_waypoints(&mut self) {
        self.extension.iter_mut().for_each(|extension| extension.waypoints = None);
    }
}

/// The chain's last output snapshot becomes one.
pub(super) fn add(tables: &mut Tables, id: TaskId, is_next_idle: bool) {
    let work_item = tables.work_items.named(id);
    let chain = work_item.any_chain().expect("a delta is about to follow");
    let turns = work_item.background().map_or(0, |background| background.turns.len());
    let (deltas, begun) = (chain.deltas.len(), chain.begun.clone());
    let Waypoints { list, changes, .. } =
        &mut **work_item.extension.get_or_insert_default().waypoints.get_or_insert_default();
    // Between two changes the first two are enough: the one in the change, and the one after it.
    if matches!(&list[..], [.., first, _, last] if first.changes == last.changes) {
        list.pop();
    }
    list.push(Waypoint { deltas, turns, begun, changes: *changes });
    *changes += usize::from(!is_next_idle);
    list.retain(|it| it.changes + MAX_CHANGES >= *changes);
}

/// Ahead of a new link. Nothing can go back past an output snapshot that is no waypoint.
pub(super) fn handle_link(work_item: &mut WorkItem, is_base: bool) {
    let deltas = work_item.any_chain().map(|chain| chain.deltas.len());
    if is_base || work_item.waypoints_mut().and_then(|it| it.list.last()).map(|last| last.deltas) != deltas {
        work_item.forget_waypoints();
    }
}

/// The history is no longer what they knew.
pub(super) fn forget_if_cut(tables: &mut Tables, record: &Record) {
    if let Record::Checkpoint { step, .. } | Record::Savepoint { step, .. } = record {
        tables.work_items.get_mut(&step.work_item).into_iter().for_each(WorkItem::forget_waypoints);
    }
}

/// For a chain whose last output snapshot is doomed. Returns true if it has gone further back at once, which costs no
/// retry.
pub(super) fn handle_doom(tables: &mut Tables, id: TaskId) -> bool {
    let work_item = tables.work_items.named(id);
    let deltas = work_item.any_chain().map_or(0, |chain| chain.deltas.len());
    let changes = work_item.waypoints_mut().map_or(0, |it| it.changes);
    match work_item.waypoints_mut().map(|it| &mut it.stage) {
        Some(stage @ Retreat::Needless) => {
            *stage = Retreat::Due;
            output_snapshots::put_in_reserve(tables, id);
        }
        // It has got further, so this is another crash, which may have been bad luck.
        Some(Retreat::Made { from, to }) if changes > *from => (*from, *to) = (changes, deltas),
        Some(Retreat::Made { .. }) => return go_back(tables, id),
        Some(Retreat::Due) | None => output_snapshots::discard(tables, id),
    }
    false
}

/// Only a replay can be shown a marker, or be made to forget its inputs.
pub(super) fn give_way_to_replay(tables: &mut Tables, id: TaskId) {
    if tables.work_item(id).is_some_and(|it| it.retreat() != Retreat::Needless && it.is_meant_to_differ()) {
        output_snapshots::discard(tables, id);
    }
}

/// To the latest waypoint that has not been tried. Returns false if there is none, and the chain is gone.
pub(super) fn go_back(tables: &mut Tables, id: TaskId) -> bool {
    let work_item = tables.work_items.named(id);
    let deltas = work_item.any_chain().map_or(0, |chain| chain.deltas.len());
    let waypoints = work_item.waypoints_mut().expect("it is in retreat");
    let (from, tried) =
        if let Retreat::Made { from, to } = waypoints.stage { (from, to) } else { (waypoints.changes, deltas) };
    waypoints.list.retain(|waypoint| waypoint.deltas < tried);
    let Some(Waypoint { deltas: to, turns, begun, changes }) = waypoints.list.pop() else {
        output_snapshots::discard(tables, id);
        return false;
    };
    (waypoints.stage, waypoints.changes) = (Retreat::Made { from, to }, changes);
    if work_item.background().is_some() {
        work_item.background_mut().turns.truncate(turns);
    }
    output_snapshots::shorten(tables, id, to, begun);
    true
}
