use upwell_protocol::{CallerId, Epoch, ShardId};

use super::queue::{STALL, TRIFLE};
use super::*;

fn job(position: u64) -> TaskId {
    TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position }
}

fn want(shape: &Shape, may_queue: bool) -> Want {
    Want { shape: shape.clone(), count: 1, may_queue, parcel: None }
}

fn one_cpu(class: Class) -> Shape {
    Shape { class, terms: Default::default(), resources: Resources::cpus(1) }
}

#[test]
fn the_deepest_job_runs_here_and_the_shallowest_is_passed_on() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    for depth in [1, 0, 2] {
        local.push(Time(0), job(depth.into()), shape.clone(), depth, Mobility::Free, PATIENCE);
    }
    assert_eq!(local.start(Time(0)).unwrap().0, job(2));
    assert_eq!(local.start(Time(0)), None);
    assert_eq!(local.surplus(Time(0)).count(), 0);
    assert_eq!(local.surplus(Time(0) + PATIENCE).next().unwrap().count, 2);
    assert_eq!(local.surrender(Time(0), &want(&shape, true)), Some(job(0)));
}

#[test]
fn a_shallow_job_is_not_starved_by_deep_ones() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.push(Time(0), job(0), shape.clone(), 0, Mobility::Free, PATIENCE);
    local.push(Time(0) + STARVATION, job(1), shape, 1, Mobility::Pinned, PATIENCE);
    assert_eq!(local.start(Time(0) + STARVATION).unwrap().0, job(0));
}

#[test]
fn displaced_actors_start_on_a_full_node_and_leave_tasks_a_core() {
    let mut local = Local::new(Resources::cpus(2));
    for position in 0..3 {
        local.push(Time(0), job(position), one_cpu(Class::DisplacedActor), 0, Mobility::Settled, PATIENCE);
    }
    local.push(Time(0), job(3), one_cpu(Class::Task), 0, Mobility::Free, PATIENCE);
    assert_eq!(std::iter::from_fn(|| local.start(Time(0))).count(), 4);
}

#[test]
fn a_reluctant_job_leaves_only_after_a_long_wait() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.push(Time(0), job(0), shape.clone(), 0, Mobility::Reluctant, PATIENCE);
    assert_eq!(local.surrender(Time(0) + PATIENCE, &want(&shape, false)), None);
    assert_eq!(local.surrender(local.surplus_at().unwrap(), &want(&shape, true)), None);
    assert_eq!(local.surrender(local.surplus_at().unwrap(), &want(&shape, false)), Some(job(0)));
}

#[test]
fn another_nodes_overflow_goes_on_only_to_an_idle_core() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.push(Time(0), job(0), shape.clone(), 0, Mobility::Free, PATIENCE);
    local.note_visitor(shape.clone());
    assert!(!local.surplus(Time(0) + PATIENCE).next().unwrap().may_queue);
    assert_eq!(local.surrender(Time(0) + PATIENCE, &want(&shape, true)), None);
}

#[test]
fn trifles_leave_only_if_their_queue_stalls() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    (0..2).for_each(|position| local.push(Time(0), job(position), shape.clone(), 0, Mobility::Free, TRIFLE / 10));
    local.start(Time(0) + 2 * PATIENCE);
    assert_eq!(local.surplus_at(), Some(Time(0) + 2 * PATIENCE + STALL));
}

#[test]
fn where_saves_are_slow_only_the_brief_jobs_that_would_wait_longer_than_a_move_leave() {
    let (mut local, shape) = (Local::new(Resources::cpus(1)), one_cpu(Class::Task));
    local.set_save_time(4 * PATIENCE);
    (0..20).for_each(|at| local.push(Time(0), job(at), shape.clone(), 0, Mobility::Free, PATIENCE / 2));
    assert_eq!(std::iter::from_fn(|| local.surrender(Time(0) + PATIENCE, &want(&shape, true))).count(), 9);
    assert_eq!(local.surplus_at(), Some(Time(0) + 12 * PATIENCE));
}

#[test]
fn a_settled_job_leaves_only_if_actors_hold_its_cores() {
    let mut local = Local::new(Resources::cpus(1));
    local.push(Time(0), job(0), one_cpu(Class::Task), 0, Mobility::Settled, PATIENCE);
    assert_eq!(local.surplus_at(), None);
    local.push(Time(0), job(1), one_cpu(Class::Actor), 0, Mobility::Settled, PATIENCE);
    assert_eq!(local.start(Time(0)).unwrap().0, job(1));
    assert_eq!(local.surplus_at(), Some(Time(0)));
}
