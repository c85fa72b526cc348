//! How far the log must have got before each kind of reader is shown a value.

use upwell_protocol::{CallerId, Lsn, Spec, TaskId};
use upwell_store::tables::{Marks, StepId, Tables};

use super::gate::Mark;
use super::private::PrivateChildren;

/// A program that runs ahead is shown nothing that is more records than this beyond the saved log. So a shard that
/// cannot save comes to a halt, and does not fill its memory.
const MAX_LEAD_RECORDS: u64 = 1 << 16;

/// How soon a reader may be shown a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sight {
    /// Once it is on every copy's disk. The others are for workers, and go by the earlier mark.
    Driver,
    /// Once it is copied.
    Undeclared,
    /// Once it can be reproduced.
    Declared,
    /// The same, for an argument of a step that is about to start.
    DeclaredArgument,
    /// At once if the program of this driver made it, and otherwise once it is copied.
    Ahead(CallerId),
}

impl Sight {
    /// Of a step of this job, or with `None` of the job's own threads.
    pub fn of(job: &Spec, step: Option<&Spec>) -> Self {
        match job.program_ahead() {
            Some(program) => Sight::Ahead(program),
            None if step.is_some_and(|step| step.deterministic) => Sight::Declared,
            None => Sight::Undeclared,
        }
    }

    pub fn of_step(tables: &Tables, id: StepId) -> Option<Self> {
        let job = tables.job(id.job)?;
        Some(Sight::of(job.spec(), Some(&job.step(id.index)?.spec)))
    }

    pub fn of_arguments(job: &Spec, step: &Spec) -> Self {
        match Sight::of(job, Some(step)) {
            Sight::Declared => Sight::DeclaredArgument,
            sight => sight,
        }
    }

    pub fn is_declared(self) -> bool {
        matches!(self, Sight::Declared | Sight::DeclaredArgument)
    }

    pub fn is_ahead(self) -> bool {
        matches!(self, Sight::Ahead(_))
    }

    pub fn mark(self) -> Mark {
        if self == Sight::Driver { Mark::Saved } else { Mark::Mirrored }
    }

    pub(super) fn needs(self, task: TaskId, marks: Marks, private: &PrivateChildren) -> Lsn {
        let may_be_cancelled = || match self {
            Sight::DeclaredArgument => !private.may_show_as_argument(task),
            _ => !private.may_show_to_holder(task),
        };
        match self {
            Sight::Ahead(own) if marks.program == Some(own) => Lsn(marks.copied.0.saturating_sub(MAX_LEAD_RECORDS)),
            Sight::Ahead(_) | Sight::Driver | Sight::Undeclared => marks.copied,
            _ if marks.needs_privacy && may_be_cancelled() => marks.copied,
            Sight::Declared | Sight::DeclaredArgument => marks.reproducible,
        }
    }
}
