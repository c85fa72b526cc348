//! How far the log must have got before each kind of reader is shown a value.

use upwell_protocol::{CallerId, Lsn, Spec, TaskId};
use upwell_store::tables::{Marks, StepId, Tables};

use super::gate::Mark;
use super::private::PrivateChildren;

/// What runs ahead is shown nothing that is more records than this beyond the saved log. So a shard that
/// cannot save comes to a halt, and does not fill its memory.
const MAX_LEAD_RECORDS: u64 = 1 << 16;

/// How soon a reader may be shown a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Visibility {
    /// Once it is on every copy's disk. The others are for workers, and go by the earlier mark.
    Driver,
    /// Once it is copied.
    Nondeterministic,
    /// Once it can be reproduced.
    Deterministic,
    /// The same, for an argument of a step that is about to start.
    DeterministicArgument,
    /// At once if the program of this driver made it, and otherwise once it is copied.
    Ahead(CallerId),
    /// At once. The worker is told if it is unsaved, and lets nothing out until it is. It dies with the log's tail.
    BehindGate,
}

impl Visibility {
    /// Of a step of this work item, or with `None` of the work item's own threads.
    pub fn of(work_item: &Spec, step: Option<&Spec>) -> Self {
        match work_item.program_ahead() {
            Some(program) => Visibility::Ahead(program),
            None if step.is_some_and(|step| step.deterministic) => Visibility::Deterministic,
            None => Visibility::Nondeterministic,
        }
    }

    pub fn of_step(tables: &Tables, id: StepId) -> Option<Self> {
        let work_item = tables.work_item(id.work_item)?;
        Some(Visibility::of(work_item.spec(), Some(&work_item.step(id.index)?.spec)))
    }

    pub fn of_arguments(work_item: &Spec, step: &Spec) -> Self {
        match Visibility::of(work_item, Some(step)) {
            Visibility::Deterministic => Visibility::DeterministicArgument,
            visibility => visibility,
        }
    }

    /// For a reader that `may_run_ahead`.
    pub fn behind_gate(self, may_run_ahead: bool) -> Self {
        if may_run_ahead && self == Visibility::Nondeterministic { Visibility::BehindGate } else { self }
    }

    pub fn is_deterministic(self) -> bool {
        matches!(self, Visibility::Deterministic | Visibility::DeterministicArgument)
    }

    pub fn is_ahead(self) -> bool {
        matches!(self, Visibility::Ahead(_))
    }

    pub fn mark(self) -> Mark {
        if self == Visibility::Driver { Mark::Saved } else { Mark::Replicated }
    }

    pub(super) fn needs(self, task: TaskId, marks: Marks, private: &PrivateChildren) -> Lsn {
        let may_be_cancelled = || match self {
            Visibility::DeterministicArgument => !private.may_show_as_argument(task),
            _ => !private.may_show_to_holder(task),
        };
        match self {
            Visibility::Ahead(own) if marks.program == Some(own) => {
                Lsn(marks.copied.0.saturating_sub(MAX_LEAD_RECORDS))
            }
            Visibility::BehindGate => Lsn(marks.copied.0.saturating_sub(MAX_LEAD_RECORDS)),
            Visibility::Ahead(_) | Visibility::Driver | Visibility::Nondeterministic => marks.copied,
            _ if marks.needs_privacy && may_be_cancelled() => marks.copied,
            Visibility::Deterministic | Visibility::DeterministicArgument => marks.reproducible,
        }
    }
}
