//! A node that is silent for long is taken for dead, so no record may take or give up all of a long history's holds.

use upwell_protocol::{CallerId, Demand, Epoch, Failure, Kind, Lsn, ObjectId, ShardId, Spec, TaskId, Value};
use upwell_store::tables::{By, MoveReason, Record, StepId, Tables};

const PUTS: usize = 5_000;
const MOST_PER_RECORD: usize = PUTS / 10;
const SHARD_MESSAGE_BYTES: usize = 1_000;

const CALLER: CallerId = CallerId { shard: ShardId(0), epoch: Epoch(1), serial: 0 };
const TASK: TaskId = TaskId { caller: CALLER, position: 0 };

fn spec_of(id: TaskId) -> Spec {
    let (label, args, needs, refs, deterministic, extra_options) = Default::default();
    let kind = Kind::Task(Demand::default());
    Spec {
        id,
        driver: CALLER,
        kind,
        label,
        args,
        needs,
        refs,
        returns: 1,
        deterministic,
        runs_ahead: false,
        extra_options,
    }
}

struct Shard {
    id: ShardId,
    tables: Tables,
}

impl Shard {
    fn new(id: u32) -> Self {
        let mut tables = Tables::new(ShardId(id), ShardId(0));
        tables.limit(1, SHARD_MESSAGE_BYTES);
        Shard { id: ShardId(id), tables }
    }

    /// Its task holds each value that it has put, and some of them twice.
    fn with_history() -> Self {
        let mut shard = Shard::new(0);
        shard.apply(Record::Submit {
            by: By::Lease { caller: CALLER, number: 1, driver: true, work_item: None },
            spec: spec_of(TASK).into(),
        });
        let by = By::Step { step: StepId { work_item: TASK, index: 0 }, slot: None };
        for put in puts() {
            shard.apply(Record::Put { by, id: put.task, value: Value::done(), program: None, is_arguments: false });
            shard.apply(Record::Hold {
                routes: Vec::new(),
                by,
                objects: Vec::from_iter(put.task.position.is_multiple_of(3).then_some(put)),
            });
        }
        shard
    }

    fn apply(&mut self, record: Record) {
        let before = self.tables.objects().count();
        self.tables.apply(record, Lsn(0), &mut Vec::new());
        assert!(self.tables.objects().count().abs_diff(before) <= MOST_PER_RECORD);
    }

    /// Delivers at most this many of its shard messages.
    fn deliver(&mut self, to: &mut Shard, most: usize) {
        let Some(channel) = self.tables.shard_outbox().channel(to.id) else { return };
        let parts: Vec<_> = channel.outbox.iter().take(most).cloned().collect();
        let count = channel.acknowledged + parts.len() as u64;
        parts.into_iter().for_each(|envelope| to.apply(Record::ShardMessage { from: self.id, envelope }));
        self.apply(Record::Acknowledged { by: to.id, count });
    }

    fn send_task(&mut self, to: &mut Shard, most_shard_messages: usize) {
        self.apply(Record::Move { work_item: TASK, to: to.id, reason: MoveReason::Rescue });
        self.deliver(to, most_shard_messages);
    }

    fn settle(&mut self) {
        while self.tables.objects().owes() {
            self.apply(Record::Settle);
        }
    }

    fn puts_held(&self) -> usize {
        puts().filter(|put| self.tables.objects().contains(*put)).count()
    }
}

fn puts() -> impl Iterator<Item = ObjectId> {
    (1..=PUTS as u64).map(|position| TaskId { position, ..TASK }.result(0))
}

#[test]
fn a_task_holds_all_that_it_made_wherever_it_goes_and_nothing_once_it_has_ended() {
    let (mut first, mut second, mut third) = (Shard::with_history(), Shard::new(1), Shard::new(2));
    first.send_task(&mut second, usize::MAX);
    second.send_task(&mut third, usize::MAX);
    let mut settle_all = |third: &mut Shard| {
        third.settle();
        third.deliver(&mut second, usize::MAX);
        second.settle();
        second.deliver(&mut first, usize::MAX);
        first.settle();
        [&first, &second, third].map(Shard::puts_held)
    };
    assert_eq!(settle_all(&mut third), [PUTS; 3]);
    third.apply(Record::Fail { work_item: TASK, failure: Failure::Lost });
    assert_eq!(settle_all(&mut third), [0; 3]);
}

#[test]
fn holds_that_were_sent_ahead_of_a_task_that_never_comes_are_given_up() {
    let (mut first, mut second) = (Shard::with_history(), Shard::new(1));
    first.send_task(&mut second, 3);
    assert!(second.puts_held() > 0 && second.tables.work_item(TASK).is_none());
    second.apply(Record::Lost(first.id));
    assert_eq!(second.puts_held(), 0);
}

#[test]
fn a_chain_of_tasks_goes_on_getting_deeper() {
    let (mut shard, task) = (Shard::new(0), |position| TaskId { caller: CALLER, position });
    let mut by = By::Lease { caller: CALLER, number: 1, driver: true, work_item: None };
    for position in 0..=70_000 {
        shard.apply(Record::Submit { by, spec: spec_of(task(position)).into() });
        by = By::Step { step: StepId { work_item: task(position), index: 0 }, slot: None };
    }
    assert_eq!(shard.tables.work_item(task(70_000)).unwrap().depth, 70_000);
}
