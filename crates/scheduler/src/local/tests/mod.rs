mod turns;

use upwell_protocol::{Conditions, Epoch, NodeId, ShardId, SpillBatch};

use super::order::MAX_UNSTAFFED;
use super::queue::STALL;
use super::*;
use crate::OVERDUE;

const PROGRAM: CallerId = CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 };

fn arrival(work_item: TaskId, shape: Shape, depth: u32, takes: Duration) -> Arrival {
    let (function, run_time) = (Function::default(), takes.into());
    Arrival { work_item, program: PROGRAM, shape, function, depth, run_time, fetched_bytes: 0 }
}

fn work_item(position: u64) -> TaskId {
    TaskId { caller: PROGRAM, position }
}

fn want(shape: &Shape, may_queue: bool) -> Want {
    Want { shape: shape.clone(), count: 1, may_queue, spill_batch: None }
}

fn one_cpu(class: Class) -> Shape {
    Shape { class, constraints: Default::default(), resources: Resources::cpus(1) }
}

#[test]
fn the_deepest_work_item_runs_here_and_the_shallowest_is_passed_on() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    for depth in [1, 0, 2] {
        local.push(Time(0), arrival(work_item(depth.into()), shape.clone(), depth, LEAST_MOVE_TIME), Mobility::Free);
    }
    assert_eq!(local.start(Time(0)).unwrap(), work_item(2));
    assert_eq!(local.start(Time(0)), None);
    assert_eq!(local.surplus(Time(0)).count(), 0);
    assert_eq!(local.surplus(Time(0) + LEAST_MOVE_TIME).next().unwrap().want.count, 2);
    assert_eq!(local.surrender(Time(0), &want(&shape, true), PROGRAM), Some(work_item(0)));
}

#[test]
fn a_task_that_needs_no_cpu_waits_while_many_work_items_lack_a_worker() {
    let mut local = Local::new(Resources::cpus(1));
    let shape = Shape { resources: Resources::cpus(0), ..one_cpu(Class::Task) };
    local.push(Time(0), arrival(work_item(0), shape, 0, LEAST_MOVE_TIME), Mobility::Free);
    local.set_unstaffed(MAX_UNSTAFFED);
    assert_eq!(local.start(Time(0)), None);
    local.set_unstaffed(MAX_UNSTAFFED - 1);
    assert_eq!(local.start(Time(0)).unwrap(), work_item(0));
}

#[test]
fn a_shallow_work_item_is_not_starved_by_deep_ones() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.push(Time(0), arrival(work_item(0), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Free);
    local.push(Time(0) + OVERDUE, arrival(work_item(1), shape, 1, LEAST_MOVE_TIME), Mobility::Pinned);
    assert_eq!(local.start(Time(0) + OVERDUE).unwrap(), work_item(0));
}

#[test]
fn a_few_brief_tasks_have_two_more_slots_where_actors_hold_most_cores() {
    let started = |actors: u64, tasks: u64, run_time: RunTime| {
        let mut local = Local::new(Resources::cpus(8));
        let mut start = |positions: std::ops::Range<u64>, class| {
            for id in positions.map(work_item) {
                let arrival = Arrival { run_time, ..arrival(id, one_cpu(class), 0, Duration::ZERO) };
                local.push(Time(0), arrival, Mobility::Free);
            }
            std::iter::from_fn(|| local.start(Time(0))).count()
        };
        start(0..actors, Class::Actor);
        start(actors..actors + tasks, Class::Task)
    };
    assert_eq!(started(6, 10, BRIEF_TASK.into()), 4);
    assert_eq!(started(4, 10, BRIEF_TASK.into()), 4, "half of the cores are left");
    assert_eq!(started(6, 100, BRIEF_TASK.into()), 2, "it is a backlog");
    assert_eq!(started(6, 10, Duration::from_millis(50).into()), 2, "they are long");
    assert_eq!(started(6, 10, crate::RunTimes::default().estimate(None)), 2, "they may be long");
}

#[test]
fn displaced_actors_start_on_a_full_node_and_leave_tasks_a_core() {
    let mut local = Local::new(Resources::cpus(2));
    for position in 0..3 {
        local.push(
            Time(0),
            arrival(work_item(position), one_cpu(Class::DisplacedActor), 0, LEAST_MOVE_TIME),
            Mobility::Settled,
        );
    }
    local.push(Time(0), arrival(work_item(3), one_cpu(Class::Task), 0, LEAST_MOVE_TIME), Mobility::Free);
    assert_eq!(std::iter::from_fn(|| local.start(Time(0))).count(), 4);
}

#[test]
fn the_core_that_displaced_actors_leave_to_tasks_is_not_for_new_actors_unless_a_machine_is_missing() {
    let mut local = Local::new(Resources::cpus(2));
    for (position, class) in (0..).zip([Class::DisplacedActor, Class::DisplacedActor, Class::Actor]) {
        local.push(Time(0), arrival(work_item(position), one_cpu(class), 0, LEAST_MOVE_TIME), Mobility::Pinned);
    }
    assert_eq!((std::iter::from_fn(|| local.start(Time(0))).count(), local.load().vacant().cpu), (2, 0));
    local.set_machine_missing(true);
    assert_eq!(local.load().vacant().cpu, UNIT);
    local.set_machine_missing(false);
    local.set_staying(|_| true);
    assert_eq!(local.load().vacant().cpu, UNIT);
    local.set_staying(|_| false);
    assert_eq!(local.load().vacant().cpu, 0);
    local.stop(work_item(0));
    assert_eq!((local.load().strain.owed_cpu, local.load().free.cpu), (0, UNIT));
    assert_eq!(local.start(Time(0)), Some(work_item(2)));
}

#[test]
fn tasks_that_each_ask_for_another_amount_share_queues_and_take_just_that() {
    let memory = |amount| Resources { cpu: 0, other: [("memory".into(), amount)].into() };
    let (mut local, all) = (Local::new(memory(64 << 30)), 64 << 30);
    let asks = |position: u64| all - (position as i64) * 6_000_001;
    for position in (0..10_000).rev() {
        let shape = Shape { resources: memory(asks(position)), ..one_cpu(Class::Task) };
        local.push(Time(0), arrival(work_item(position), shape, 0, LEAST_MOVE_TIME), Mobility::Free);
    }
    assert!(local.queues.len() < 100, "{}", local.queues.len());
    for _ in 0..5_000 {
        let task = local.start(Time(0)).unwrap();
        let (asked, taken) = (asks(task.position), local.taken_by(task).unwrap().resources.other["memory"]);
        assert_eq!(taken, asked);
        local.stop(task);
    }
    assert_eq!(local.surrender_overstated(Time(0)), []);
    local.load.shrink(&memory(1));
    assert!(local.surrender_overstated(Time(0)).contains(&work_item(1)));
}

#[test]
fn a_task_whose_own_amount_has_come_free_does_not_wait_for_its_rounded_one() {
    let slots = |amount| Resources { cpu: 0, other: [("slots".into(), amount)].into() };
    let mut local = Local::new(slots(1_000));
    let push = |local: &mut Local, now, amount: i64| {
        let shape = Shape { resources: slots(amount), ..one_cpu(Class::Task) };
        local.push(now, arrival(work_item(amount as u64), shape, 0, LEAST_MOVE_TIME), Mobility::Free);
    };
    for amount in [510, 100] {
        push(&mut local, Time(0), amount);
        local.start(Time(0)).unwrap();
    }
    (600..610).chain([490]).for_each(|amount| push(&mut local, Time(0), amount));
    local.stop(work_item(100));
    let later = Time(0) + Duration::from_secs(1);
    assert_eq!((local.start(later), local.surrender_overstated(later)), (None, vec![work_item(490)]));
    push(&mut local, later, 490);
    assert_eq!(local.start(later), Some(work_item(490)));
}

#[test]
fn a_reluctant_work_item_leaves_only_after_a_long_wait() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.push(Time(0), arrival(work_item(0), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Reluctant);
    assert_eq!(local.surrender(Time(0) + LEAST_MOVE_TIME, &want(&shape, false), PROGRAM), None);
    assert_eq!(local.surrender(local.surplus_at().unwrap(), &want(&shape, true), PROGRAM), None);
    assert_eq!(local.surrender(local.surplus_at().unwrap(), &want(&shape, false), PROGRAM), Some(work_item(0)));
}

#[test]
fn a_reluctant_work_item_leaves_though_those_ahead_of_it_keep_starting() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    for position in 0..2 {
        local.push(Time(0), arrival(work_item(position), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Reluctant);
    }
    local.start(Time(0) + RELUCTANCE / 2);
    assert_eq!(local.surplus_at(), Some(Time(0) + RELUCTANCE));
}

#[test]
fn a_task_stays_by_its_arguments_for_as_long_as_they_would_take_to_follow_it() {
    let leaves_after = |fetched_bytes| {
        let mut local = Local::new(Resources::cpus(1));
        let task = Arrival { fetched_bytes, ..arrival(work_item(0), one_cpu(Class::Task), 0, LEAST_MOVE_TIME) };
        local.push(Time(0), task, Mobility::Free);
        local.surplus_at().unwrap() - Time(0)
    };
    assert_eq!([0, 4_000_000, 1 << 40].map(leaves_after), [LEAST_MOVE_TIME, Duration::from_millis(20), RELUCTANCE]);
}

#[test]
fn another_nodes_spillback_goes_on_only_to_an_idle_core() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.push_forwarded_task(Time(0), arrival(work_item(0), shape.clone(), 0, LEAST_MOVE_TIME));
    assert!(!local.surplus(Time(0) + LEAST_MOVE_TIME).next().unwrap().want.may_queue);
    assert_eq!(local.surrender(Time(0) + LEAST_MOVE_TIME, &want(&shape, true), PROGRAM), None);
}

#[test]
fn trifles_leave_only_if_their_queue_stalls() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    (0..2).for_each(|position| {
        local.push(Time(0), arrival(work_item(position), shape.clone(), 0, BULK_MOVE_WORK / 10), Mobility::Free)
    });
    local.start(Time(0) + 2 * LEAST_MOVE_TIME);
    assert_eq!(local.surplus_at(), Some(Time(0) + 2 * LEAST_MOVE_TIME + STALL));
}

#[test]
fn where_saves_are_slow_only_the_brief_work_items_that_would_wait_longer_than_a_move_leave() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.set_save_time(4 * LEAST_MOVE_TIME);
    (0..20).for_each(|at| {
        local.push(Time(0), arrival(work_item(at), shape.clone(), 0, LEAST_MOVE_TIME / 2), Mobility::Free)
    });
    assert_eq!(
        std::iter::from_fn(|| local.surrender(Time(0) + LEAST_MOVE_TIME, &want(&shape, true), PROGRAM)).count(),
        9
    );
    assert_eq!(local.surplus_at(), Some(Time(0) + 12 * LEAST_MOVE_TIME));
}

#[test]
fn a_work_item_of_milliseconds_waits_for_a_core_here_if_a_move_would_take_longer() {
    let leaves_after = |save_ms| {
        let mut local = Local::new(Resources::cpus(1));
        local.set_save_time(Duration::from_millis(save_ms));
        local.push(Time(0), arrival(work_item(0), one_cpu(Class::Task), 0, Duration::from_millis(2)), Mobility::Free);
        local.surplus_at().unwrap() - Time(0)
    };
    assert_eq!([1, 3].map(leaves_after), [LEAST_MOVE_TIME, Duration::from_millis(9)]);
}

#[test]
fn a_settled_work_item_leaves_only_if_actors_hold_its_cores() {
    let mut local = Local::new(Resources::cpus(1));
    local.push(Time(0), arrival(work_item(0), one_cpu(Class::Task), 0, LEAST_MOVE_TIME), Mobility::Settled);
    assert_eq!(local.surplus_at(), None);
    local.push(Time(0), arrival(work_item(1), one_cpu(Class::Actor), 0, LEAST_MOVE_TIME), Mobility::Settled);
    assert_eq!(local.start(Time(0)).unwrap(), work_item(1));
    assert_eq!(local.surplus_at(), Some(Time(0)));
}

/// One core, on which twenty actors have been in calls for two seconds, and have computed for this part of the time.
fn among_actors(work_share: f32) -> (Local, Time) {
    let (mut local, mut now, gap) = (Local::new(Resources::cpus(1)), Time(0), Duration::from_millis(100));
    for _ in 0..20 {
        now = now + gap;
        local.note_actors_work(gap.mul_f32(work_share));
        local.poll_crowd(now, || 20);
    }
    (local, now)
}

#[test]
fn only_brief_tasks_among_actors_that_compute_get_more_slots() {
    let count_starts = |work_share, takes| {
        let (mut local, now) = among_actors(work_share);
        (0..20).for_each(|it| local.push(now, arrival(work_item(it), one_cpu(Class::Task), 0, takes), Mobility::Free));
        std::iter::from_fn(|| local.start(now)).count()
    };
    assert_eq!([count_starts(0.5, BRIEF_TASK), count_starts(0.01, BRIEF_TASK), count_starts(0.5, OVERDUE)], [8, 1, 1]);
}

#[test]
fn a_crowded_node_keeps_its_brief_tasks_and_runs_the_overdue_in_order() {
    let (mut local, now) = among_actors(0.5);
    for depth in 0..4 {
        let task = arrival(work_item(depth.into()), one_cpu(Class::Task), depth, BRIEF_TASK);
        local.push(now + BRIEF_TASK * depth, task, Mobility::Free);
    }
    assert_eq!(local.surplus_at(), Some(now + CROWDED_WAIT));
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| local.start(now + 2 * OVERDUE))), [0, 1, 2, 3].map(work_item));
}

const HERE: ShardId = ShardId(1);
const SPILL_TARGET: NodeId = NodeId(2);
const BRIEF_TASK: Duration = Duration::from_micros(500);

/// A node of one core, which is taken, where a move takes 6 ms and so a spill batch is twelve tasks.
struct Hot {
    local: Local,
    now: Time,
    made: u64,
}

impl Hot {
    /// It has spent credit for a spill batch at [`SPILL_TARGET`] every 10 ms for so long, and has had every result.
    fn after_overflowing_for(length: Duration) -> Self {
        let mut hot = Hot { local: Local::new(Resources::cpus(1)), now: Time(0), made: 0 };
        hot.local.set_save_time(Duration::from_millis(2));
        hot.make(1);
        hot.local.start(hot.now);
        let spill_batch = Some(SpillBatch { work_items: 12, takes: Duration::from_millis(6) });
        let want = Want { spill_batch, ..want(&one_cpu(Class::Task), true) };
        while hot.now < Time(0) + length {
            hot.make(12);
            hot.wait(Duration::from_millis(10));
            while let Some(task) = hot.local.surrender(hot.now + RELUCTANCE, &want, PROGRAM) {
                hot.local.note_credit_spent(hot.now, task, SPILL_TARGET, UNIT, &want);
                hot.local.handle_result(hot.now, task);
            }
        }
        hot
    }

    fn flowing() -> Self {
        Hot::after_overflowing_for(Duration::from_millis(500))
    }

    fn make(&mut self, count: u64) {
        for position in self.made..self.made + count {
            self.local.push(
                self.now,
                arrival(work_item(position), one_cpu(Class::Task), 0, BRIEF_TASK),
                Mobility::Free,
            );
        }
        self.made += count;
    }

    fn wait(&mut self, length: Duration) {
        self.now = self.now + length;
        self.local.poll_flow(self.now, |_| true);
    }

    /// Makes more tasks than the spill target can take, and returns those that leave unasked.
    fn spillback(&mut self) -> Vec<TaskId> {
        self.make(24);
        self.wait(Duration::from_millis(3));
        std::iter::from_fn(|| self.local.surrender_to_spill_target(self.now, HERE))
            .flat_map(|(_, tasks)| tasks)
            .collect()
    }
}

#[test]
fn a_spill_target_that_passes_on_more_than_its_window_in_one_turn_is_left_with_none() {
    let (mut hot, want) = (Hot::flowing(), want(&one_cpu(Class::Task), true));
    let tasks = [1_000, 1_001, 1_002].map(work_item);
    tasks.into_iter().for_each(|task| hot.local.note_credit_spent(hot.now, task, SPILL_TARGET, UNIT, &want));
    hot.make(24);
    tasks.into_iter().for_each(|task| hot.local.handle_passed_on(task));
    assert_eq!(hot.local.surplus(hot.now + RELUCTANCE).next().unwrap().want.count, 24);
}

#[test]
fn credit_stands_only_while_spillback_lasts() {
    assert_eq!(Hot::after_overflowing_for(Duration::from_millis(150)).spillback(), []);
    let mut hot = Hot::flowing();
    hot.wait(Duration::from_secs(1));
    assert_eq!(hot.spillback(), []);
    assert_ne!(Hot::flowing().spillback(), []);
}

#[test]
fn a_spill_target_is_sent_no_more_until_results_come_back() {
    let mut hot = Hot::flowing();
    let sent = hot.spillback();
    assert!((12..24).contains(&sent.len()), "{sent:?}");
    assert_eq!(hot.spillback(), []);
    sent.into_iter().for_each(|task| hot.local.handle_result(hot.now, task));
    assert_ne!(hot.spillback(), []);
}

#[test]
fn a_spill_target_that_passes_tasks_on_or_is_out_of_reach_loses_its_credit() {
    let mut hot = Hot::flowing();
    hot.spillback().into_iter().for_each(|task| hot.local.handle_passed_on(task));
    assert_eq!(hot.spillback(), []);
    let mut hot = Hot::flowing();
    hot.local.poll_flow(hot.now, |_| false);
    assert_eq!(hot.spillback(), []);
}

#[test]
fn a_node_that_has_spill_targets_asks_for_one_more_at_a_time_unless_it_is_flooded() {
    let asked_for = |tasks| {
        let mut hot = Hot::flowing();
        hot.make(tasks);
        hot.local.surplus(hot.now + Duration::from_millis(20)).map(|it| it.want.count).sum::<u32>()
    };
    assert_eq!(asked_for(40), 12);
    assert!(asked_for(10_000) >= 9_500);
}

#[test]
fn forwarded_tasks_do_not_hold_up_the_flow_and_give_way_only_for_a_moment() {
    let mut hot = Hot::flowing();
    let forwarded_task = TaskId { caller: CallerId { shard: ShardId(7), ..work_item(0).caller }, position: 0 };
    hot.local.push_forwarded_task(hot.now, arrival(forwarded_task, one_cpu(Class::Task), 0, BRIEF_TASK));
    assert_ne!(hot.spillback(), []);
    hot.local.stop(work_item(0));
    assert_eq!(hot.local.start(hot.now).unwrap(), forwarded_task);
}

#[test]
fn a_nodes_own_brief_tasks_go_ahead_of_a_spill_batch() {
    let mut local = Local::new(Resources::cpus(1));
    local.set_save_time(Duration::from_millis(2));
    local.push_forwarded_task(Time(0), arrival(work_item(0), one_cpu(Class::Task), 0, BRIEF_TASK));
    local.push(Time(0), arrival(work_item(1), one_cpu(Class::Task), 0, BRIEF_TASK), Mobility::Free);
    assert_eq!(local.start(Time(0)).unwrap(), work_item(1));
}

/// Starts all that can start, and has each block at once.
fn start_and_block(local: &mut Local, now: Time, depth: u32) -> usize {
    std::iter::from_fn(|| local.start(now).map(|work_item| local.block(work_item, depth))).count()
}

#[test]
fn a_crowd_of_blocked_tasks_holds_back_its_like_but_not_its_children() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    (0..10_000).for_each(|it| {
        local.push(Time(0), arrival(work_item(it), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Pinned)
    });
    assert!((2..100).contains(&start_and_block(&mut local, Time(0), 0)));
    local.push(Time(0), arrival(work_item(10_000), shape, 1, LEAST_MOVE_TIME), Mobility::Pinned);
    assert_eq!(local.start(Time(0)).unwrap(), work_item(10_000));
}

#[test]
fn nested_tasks_that_need_no_cpu_start_a_few_at_a_time() {
    let mut local = Local::new(Resources::cpus(1));
    let shape = Shape { resources: Resources::default(), ..one_cpu(Class::Task) };
    let count_starts = |local: &mut Local, now| std::iter::from_fn(|| local.start(now)).count();
    (0..100).for_each(|it| {
        local.push(Time(0), arrival(work_item(it), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Pinned)
    });
    assert_eq!(count_starts(&mut local, Time(0)), 100);
    (100..200).for_each(|it| {
        local.push(Time(0), arrival(work_item(it), shape.clone(), 2, LEAST_MOVE_TIME), Mobility::Pinned)
    });
    assert_eq!(count_starts(&mut local, Time(0)), 3);
    local.block(work_item(100), 2);
    assert_eq!(count_starts(&mut local, Time(0)), 1);
    let later = local.deadline().unwrap();
    assert_eq!(count_starts(&mut local, later), 3, "those that run may be waiting for the rest");
}

#[test]
fn tasks_that_all_wait_for_each_other_all_start_in_the_end() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    (0..1000).for_each(|it| {
        local.push(Time(0), arrival(work_item(it), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Pinned)
    });
    let (mut started, mut now) = (start_and_block(&mut local, Time(0), 0), Time(0));
    while let Some(at) = local.deadline() {
        now = at;
        started += start_and_block(&mut local, now, 0);
    }
    assert_eq!(started, 1000);
    assert!(now - Time(0) < Duration::from_secs(60), "{now:?}");
}

#[test]
fn a_crowd_of_long_tasks_whose_calls_are_being_answered_grows_slowly() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    (0..10_000).for_each(|it| {
        local.push(Time(0), arrival(work_item(it), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Pinned)
    });
    let mut callers = std::collections::VecDeque::new();
    for now in (0..6000).map(|call| Time(0) + Duration::from_millis(10) * call) {
        while let Some(work_item) = local.start(now) {
            callers.push_back((work_item, local.block(work_item, 0)));
        }
        let (work_item, blocked_period) = callers.pop_front().unwrap();
        local.unblock(work_item, blocked_period);
        callers.push_back((work_item, local.block(work_item, 0)));
    }
    assert!((100..300).contains(&callers.len()), "{} after a minute", callers.len());
}

#[test]
fn a_polling_task_lets_its_child_start_on_an_overcommitted_node_but_not_its_like() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    (0..3).for_each(|it| {
        local.push(Time(0), arrival(work_item(it), shape.clone(), 0, LEAST_MOVE_TIME), Mobility::Pinned)
    });
    assert!(local.start(Time(0)).is_some());
    assert_eq!(local.start_on_loan(Time(0), work_item(0), 0).unwrap(), work_item(1));
    assert_eq!(local.start_on_loan(Time(0), work_item(0), 0), None);
    local.push(Time(0), arrival(work_item(3), shape.clone(), 1, LEAST_MOVE_TIME), Mobility::Pinned);
    assert_eq!(local.start_on_loan(Time(0), work_item(0), 0).unwrap(), work_item(3));
}

#[test]
fn a_task_that_has_begun_goes_first_for_a_device_but_after_deeper_tasks() {
    let device = Resources { cpu: 0, other: [("device".into(), UNIT)].into() };
    let new = Shape { resources: device.clone(), ..one_cpu(Class::Task) };
    let begun =
        Shape { constraints: Conditions { priority: Conditions::BEGUN, ..Default::default() }.into(), ..new.clone() };
    for (other, depth, first) in [(&new, 0, 0), (&new, 1, 1), (&begun, 1, 1)] {
        let mut local = Local::new(device.clone());
        local.push(Time(0), arrival(work_item(0), begun.clone(), 0, LEAST_MOVE_TIME), Mobility::Free);
        local.push(Time(0) + OVERDUE, arrival(work_item(1), other.clone(), depth, LEAST_MOVE_TIME), Mobility::Free);
        assert_eq!(local.start(Time(0) + OVERDUE), Some(work_item(first)));
    }
}
