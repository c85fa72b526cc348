//! Who gets a node's resources, as time goes by.

use super::super::level::MAX_OVERTAKES;
use super::super::order::WHOLE_NODE_DELAY;
use super::super::saving::BACKFILL_AFTER;
use super::*;

const OTHER: CallerId = CallerId { serial: 2, ..PROGRAM };
const TICK: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);
const FOR_EVER: Duration = Duration::from_secs(1 << 30);

#[derive(Clone)]
struct Work {
    program: CallerId,
    shape: Shape,
    function: Function,
    takes: Duration,
}

fn tasks(cpus: u32, takes: Duration) -> Work {
    let shape = Shape { resources: Resources::cpus(cpus), ..one_cpu(Class::Task) };
    Work { program: PROGRAM, shape, function: Function::default(), takes }
}

impl Work {
    fn with(mut self, name: &str, amount: i64) -> Work {
        self.shape.resources.other.insert(name.into(), amount);
        self
    }

    fn of_function(self, number: u64, is_consumer: bool) -> Work {
        Work { function: Function { code: Some(work_item(number).actor().object()), is_consumer }, ..self }
    }
}

/// A node, and kinds of work that are known by their numbers.
struct Bench {
    local: Local,
    now: Time,
    kinds: Vec<Work>,
    /// The kind of each work item.
    made: Vec<usize>,
    running: BTreeMap<TaskId, Time>,
    /// The kinds of the work items that have started.
    started: Vec<usize>,
    /// What is submitted whenever a work item of some kind ends.
    successors: BTreeMap<usize, Vec<usize>>,
    settled: Vec<GroupId>,
}

impl Bench {
    fn new(node: Work, kinds: &[Work]) -> Bench {
        let (now, made, running, started, successors, settled) = Default::default();
        let (local, kinds) = (Local::new(node.shape.resources), kinds.to_vec());
        Bench { local, now, kinds, made, running, started, successors, settled }
    }

    fn of_cores(cores: u32, kinds: &[Work]) -> Bench {
        Bench::new(tasks(cores, FOR_EVER), kinds)
    }

    fn submit(&mut self, kind: usize, count: usize) {
        for _ in 0..count {
            let (Work { program, shape, function, takes }, work_item) =
                (self.kinds[kind].clone(), work_item(self.made.len() as u64));
            self.made.push(kind);
            let arrival = Arrival { program, function, ..arrival(work_item, shape, 0, takes) };
            self.local.push(self.now, arrival, Mobility::Free);
        }
    }

    /// Keeps so many in flight for ever.
    fn flood(&mut self, kind: usize, count: usize) {
        self.successors.insert(kind, vec![kind]);
        self.submit(kind, count);
        self.run(3 * self.kinds[kind].takes);
    }

    /// Work items take up to half as long again as their kind does, so they fall out of step.
    fn run(&mut self, length: Duration) {
        let end = self.now + length;
        assert!(end < Time(0) + 10_000 * SECOND, "what is awaited never happens");
        while self.now < end {
            self.now = self.now + TICK;
            for (work_item, _) in Vec::from_iter(self.running.extract_if(.., |_, until| *until <= self.now)) {
                self.local.note_finished(self.now, work_item);
                self.local.stop(work_item);
                let next = self.successors.get(&self.made[work_item.position as usize]).cloned().unwrap_or_default();
                next.into_iter().for_each(|kind| self.submit(kind, 1));
                self.start_all();
            }
            self.start_all();
        }
    }

    fn start_all(&mut self) {
        self.settled = self.local.poll_claims(self.now, |_| false);
        while self.settled.is_empty()
            && let Some(work_item) = self.local.start(self.now)
        {
            let kind = self.made[work_item.position as usize];
            self.running
                .insert(work_item, self.now + self.kinds[kind].takes * (26 + work_item.position as u32 * 5 % 13) / 26);
            self.started.push(kind);
        }
    }

    fn count_started(&self, kind: usize) -> usize {
        self.started.iter().filter(|it| **it == kind).count()
    }

    fn count_running(&self, kind: usize) -> usize {
        self.running.keys().filter(|work_item| self.made[work_item.position as usize] == kind).count()
    }

    fn starts_within(&mut self, kind: usize, length: Duration) -> bool {
        self.submit(kind, 1);
        self.run(length);
        self.count_started(kind) == 1
    }
}

#[test]
fn wide_work_starts_within_a_few_narrow_tasks_lengths() {
    for takes in [SECOND / 10, SECOND, 100 * SECOND] {
        let (cpus, none) = (|count| tasks(count, takes), tasks(0, takes));
        let actor = Work { shape: Shape { class: Class::Actor, ..cpus(8).shape }, ..cpus(8) };
        let cases = [
            (cpus(1), cpus(2)),
            (cpus(1), cpus(8)),
            (cpus(1), actor),
            (cpus(1), Work { program: OTHER, ..cpus(8) }),
            (none.clone().with("GPU", UNIT / 4), none.clone().with("GPU", UNIT)),
            (none.clone().with("licence", UNIT), cpus(1).with("licence", 5 * UNIT)),
        ];
        for (narrow, wide) in cases {
            let mut bench = Bench::new(cpus(8).with("GPU", 4 * UNIT).with("licence", 5 * UNIT), &[narrow, wide]);
            bench.flood(0, 100);
            assert!(bench.starts_within(1, 5 * takes), "{:?} beside tasks of {takes:?}", bench.kinds[1].shape);
        }
    }
}

#[test]
fn nothing_is_saved_up_behind_a_task_that_never_ends() {
    let count_beside = |wide_tasks| {
        let mut bench = Bench::of_cores(4, &[tasks(1, SECOND / 10), tasks(1, FOR_EVER), tasks(4, SECOND)]);
        bench.submit(1, 1);
        bench.flood(0, 100);
        bench.submit(2, wide_tasks);
        bench.run(100 * SECOND);
        bench.count_started(0)
    };
    assert!(count_beside(1).abs_diff(count_beside(0)) < 4);
}

#[test]
fn brief_tasks_use_the_room_that_is_being_saved_up_behind_long_ones() {
    let brief = Work { program: OTHER, ..tasks(1, SECOND / 10) };
    let mut bench = Bench::of_cores(4, &[tasks(1, 100 * SECOND), tasks(4, SECOND), brief]);
    bench.flood(0, 100);
    bench.submit(1, 1);
    while bench.running.len() > 2 {
        bench.run(SECOND);
    }
    bench.flood(2, 100);
    bench.run(2 * BACKFILL_AFTER);
    assert!(bench.count_started(2) > 10 && bench.count_started(1) == 0);
    bench.run(200 * SECOND);
    assert_eq!(bench.count_started(1), 1);
}

#[test]
fn backlogs_of_wide_and_of_narrow_tasks_keep_a_node_mostly_busy() {
    let (mut bench, mut used) = (Bench::of_cores(8, &[tasks(1, SECOND), tasks(8, SECOND)]), 0);
    (0..2).for_each(|kind| bench.flood(kind, 100));
    for _ in 0..10_000 {
        bench.run(TICK);
        used += bench.count_running(0) + 8 * bench.count_running(1);
    }
    assert!(used > 8 * 8_000 && bench.count_started(1) > 15, "{used} {}", bench.count_started(1));
}

#[test]
fn a_node_saves_up_for_a_group_only_if_it_is_told_to() {
    let (mut bench, group) = (Bench::of_cores(4, &[tasks(1, SECOND / 2)]), work_item(0).group());
    bench.flood(0, 100);
    assert!(!bench.local.save_for_group(group, [Resources::cpus(4)].iter()));
    bench.local.expect_group(bench.now, group, 2 * SECOND);
    assert!(bench.local.save_for_group(group, [Resources::cpus(4)].iter()));
    bench.run(SECOND);
    assert_eq!((bench.settled, bench.local.load.free), (vec![group], Resources::cpus(4)));
}

#[test]
fn programs_hold_even_shares_however_long_their_tasks_and_their_queues() {
    let mut bench = Bench::of_cores(8, &[tasks(1, 5 * SECOND), Work { program: OTHER, ..tasks(1, SECOND / 10) }]);
    bench.flood(0, 10_000);
    bench.flood(1, 20);
    for _ in 0..20 {
        bench.run(8 * SECOND);
        assert_eq!([0, 1].map(|kind| bench.count_running(kind)), [4, 4]);
    }
}

#[test]
fn a_program_whose_tasks_never_end_still_starts_one_more() {
    let kinds = [tasks(1, FOR_EVER), tasks(1, SECOND), Work { program: OTHER, ..tasks(1, SECOND) }];
    let mut bench = Bench::of_cores(4, &kinds);
    bench.submit(0, 3);
    bench.run(TICK);
    bench.flood(2, 100);
    assert!(bench.starts_within(1, WHOLE_NODE_DELAY));
}

#[test]
fn a_backlog_does_not_hold_up_another_function() {
    for (is_consumer, turns) in [(false, 1), (true, MAX_OVERTAKES + 1)] {
        let kinds = [tasks(1, SECOND).of_function(1, is_consumer), tasks(1, SECOND).of_function(2, false)];
        let mut bench = Bench::of_cores(1, &kinds);
        bench.flood(0, 10_000);
        assert!(bench.starts_within(1, 2 * SECOND * turns));
    }
}

#[test]
fn results_are_consumed_as_they_are_made() {
    for (takes_refs, consumers_cpus) in [(false, 1), (true, 1), (false, 2)] {
        let kinds = [
            tasks(1, SECOND / 5).of_function(1, takes_refs),
            tasks(consumers_cpus, SECOND / 2).of_function(2, true),
            tasks(consumers_cpus, SECOND / 2).of_function(3, true),
        ];
        let mut bench = Bench::of_cores(4, &kinds);
        bench.successors = [(0, vec![1; 3]), (1, vec![2])].into();
        bench.submit(0, 200);
        while bench.count_started(2) < 600 {
            bench.run(SECOND);
            let alive = bench.count_started(0) - bench.count_started(2) / 3;
            assert!(alive <= 20, "{alive} with {takes_refs} and {consumers_cpus}");
        }
    }
}
