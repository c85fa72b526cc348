//! A history is *inexact* once an output has left that needed an output snapshot, and has none. A replay of it may not
//! differ at all, since nothing says that the difference is harmless.

use serde::{Deserialize, Serialize};
use upwell_protocol::TaskId;

use super::Tables;
use super::record::Record;
use super::work_item::WorkItem;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Inexact {
    reason: String,
    /// No step from this one on had begun.
    before: u64,
}

impl WorkItem {
    pub fn why_inexact(&self) -> Option<&str> {
        Some(&self.extension.as_ref()?.inexact.as_ref()?.reason)
    }

    /// Whether [`Record::Inexact`] would add nothing.
    pub fn is_all_inexact(&self) -> bool {
        self.extension.as_ref().and_then(|it| it.inexact.as_ref()).is_some_and(|it| it.before >= self.indices().end)
    }
}

pub(super) fn note(tables: &mut Tables, id: TaskId, reason: String) {
    let work_item = tables.work_items.named(id);
    work_item.extension.get_or_insert_default().inexact = Some(Inexact { reason, before: work_item.indices().end });
}

pub(super) fn clear_if_covered(tables: &mut Tables, record: &Record) {
    if let Record::Checkpoint { step, .. } | Record::Savepoint { step, .. } = record
        && let Some(extension) = tables.work_items.get_mut(&step.work_item).and_then(|it| it.extension.as_mut())
    {
        extension.inexact.take_if(|inexact| inexact.before <= step.index);
    }
}
