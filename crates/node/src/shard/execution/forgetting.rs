//! Tells a program that a step which keeps ending its own process is to be run afresh. See `tables/crashes.rs`.

use upwell_protocol::session::Warning;
use upwell_store::tables::{Progress, Record, Step, StepId};

use crate::context::Context;
use crate::shard::log::ShardLog;

/// How much a step's next attempt would be given of what its earlier ones read and did.
#[derive(Clone, Copy)]
pub(super) struct Remembered {
    input_bytes: usize,
    has_redrawn: bool,
}

impl Remembered {
    pub fn of(step: &Step) -> Self {
        Remembered { input_bytes: step.inputs.len(), has_redrawn: step.has_redrawn() }
    }
}

pub(super) fn tell_if_forgotten(cx: &mut Context, shard_log: &mut ShardLog, id: StepId, before: Remembered) {
    let Some(step) = shard_log.tables().step(id).filter(|step| step.progress == Progress::Open) else { return };
    let now = Remembered::of(step);
    if now.input_bytes < before.input_bytes || now.has_redrawn != before.has_redrawn {
        let (function, driver) = (&step.spec.label, step.spec.driver);
        let text = format!(
            "{function} has ended its own process each time that it was run just as before. So it uses a retry, and \
            reads its inputs afresh. What it had changed in files or elsewhere may be done a second time."
        );
        let warning = Warning { key: format!("afresh:{function}"), text };
        shard_log.commit(cx, Record::Warn(driver, warning));
        // A process from a cut would go on writing the input log at places that this no longer has.
        if shard_log.tables().work_item(id.work_item).is_some_and(|work_item| work_item.has_chain()) {
            shard_log.commit(cx, Record::DropChain(id.work_item));
        }
    }
}
