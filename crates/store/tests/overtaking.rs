//! Shard messages from different shards arrive in any order.

use upwell_protocol::*;
use upwell_store::tables::{By, MoveReason, Record, StepId, Tables};

const CALLER: CallerId = CallerId { shard: ShardId(0), epoch: Epoch(1), serial: 0 };
const TASK: TaskId = TaskId { caller: CALLER, position: 0 };
const DRIVER: By = By::Lease { caller: CALLER, number: 1, driver: true, work_item: None };

struct Shards([Tables; 3]);

impl Shards {
    fn new() -> Self {
        Shards([0, 1, 2].map(|shard| Tables::new(ShardId(shard), ShardId(0))))
    }

    fn apply(&mut self, shard: u32, record: Record) {
        self.0[shard as usize].apply(record, Lsn(0), &mut Vec::new());
    }

    fn deliver(&mut self, from: u32, to: u32) {
        self.apply(from, Record::Settle);
        let Some(channel) = self.0[from as usize].shard_outbox().channel(ShardId(to)) else { return };
        let (shard_messages, count) = (channel.outbox.clone(), channel.written());
        shard_messages
            .into_iter()
            .for_each(|envelope| self.apply(to, Record::ShardMessage { from: ShardId(from), envelope }));
        self.apply(from, Record::Acknowledged { by: ShardId(to), count });
    }

    fn submit(&mut self, refs: Vec<ObjectId>, stream: Option<Flow>) {
        let (label, args, needs, deterministic, runs_ahead) = Default::default();
        let (kind, extra_options) =
            (Kind::Task(Demand::default()), Some(ExtraOptions { stream, ..ExtraOptions::default() }.into()));
        let spec = Spec {
            id: TASK,
            driver: CALLER,
            kind,
            label,
            args,
            needs,
            refs,
            returns: 1,
            deterministic,
            runs_ahead,
            extra_options,
        };
        self.apply(0, Record::Submit { by: DRIVER, spec: spec.into() });
    }

    fn move_task(&mut self, from: u32, to: u32) {
        self.apply(from, Record::Move { work_item: TASK, to: ShardId(to), reason: MoveReason::Rescue });
        self.deliver(from, to);
    }
}

#[test]
fn a_stream_that_has_diverged_says_so_though_its_failure_overtakes_its_end() {
    let mut shards = Shards::new();
    shards.submit(Vec::new(), Some(Flow::Free));
    shards.move_task(0, 1);
    let step = StepId { work_item: TASK, index: 0 };
    for item in [Some(Value::done()), None] {
        let yielded = Yield { index: 0, item, digest: Digest::default(), fingerprint: Fingerprint::default() };
        shards.apply(1, Record::Yield { step, yielded });
    }
    shards.apply(1, Record::Move { work_item: TASK, to: ShardId(2), reason: MoveReason::Rescue });
    shards.deliver(1, 2);
    shards.apply(2, Record::Skip { step, failure: Failure::Lost });
    shards.deliver(2, 0);
    shards.deliver(1, 0);
    let end = shards.0[0].objects().value(TASK.link(1)).map(|(value, _)| &value.body);
    assert!(matches!(end, Some(Body::Failure(Failure::StreamDiverged { .. }))), "{end:?}");
}

#[test]
fn a_lender_keeps_its_hold_until_the_owner_has_heard_the_borrower() {
    let mut shards = Shards::new();
    let owner = CallerId { shard: ShardId(2), ..CALLER };
    let [by_owner, by_borrower] = [owner, CallerId { shard: ShardId(1), ..CALLER }].map(|caller| By::Lease {
        caller,
        number: 1,
        driver: true,
        work_item: None,
    });
    let (id, value) = (TaskId { caller: owner, position: 0 }, Value::done());
    let objects = vec![id.result(0)];
    shards.apply(2, Record::Put { by: by_owner, id, value, program: None, is_arguments: false });
    shards.apply(0, Record::Hold { by: DRIVER, objects: objects.clone(), routes: Vec::new() });
    shards.deliver(0, 2);
    shards.deliver(2, 0);
    shards.apply(2, Record::Release { by: by_owner, objects: objects.clone() });

    // The borrow is slow, and a task brings the object meanwhile from the only shard that holds it.
    shards.apply(1, Record::Hold { by: by_borrower, objects: objects.clone(), routes: Vec::new() });
    shards.submit(objects.clone(), None);
    shards.apply(0, Record::Release { by: DRIVER, objects });
    shards.move_task(0, 1);
    shards.deliver(1, 0);
    shards.deliver(0, 2);
    shards.apply(2, Record::Settle);
    assert!(shards.0[2].objects().value(id.result(0)).is_some());
}
