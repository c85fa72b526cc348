use upwell_protocol::{CallerId, Epoch, ShardId};

use super::*;
use crate::cost::MOST_KEPT_WORK;

const CALLER: CallerId = CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 };
const CODE: TaskId = id(0);
const PARENT: TaskId = id(1);

const fn id(position: u64) -> TaskId {
    TaskId { caller: CALLER, position }
}

fn spec(id: TaskId) -> Arc<Spec> {
    let kind = Kind::Task(Demand { resources: Resources::cpus(1), max_retries: 3, ..Demand::default() });
    let (label, args, refs) = Default::default();
    let needs = vec![CODE.result(0)];
    Arc::new(Spec {
        id,
        driver: CALLER,
        kind,
        label,
        args,
        needs,
        refs,
        returns: 1,
        deterministic: true,
        runs_ahead: false,
        extras: None,
    })
}

fn keep(nursery: &mut Nursery, position: u64) -> bool {
    let (spec, code) = (spec(id(position)), CODE.result(0));
    let child = Newborn { id: spec.id, parent: PARENT, seed: Digest::default(), code, kind: &spec.kind, args: &[] };
    nursery.keep(Time(0), child, || Spec::clone(&spec)).is_some()
}

/// A parent is running, and the node has said how long its children take.
fn nursery(takes: Duration) -> Nursery {
    let mut nursery = Nursery::new(|seed, _| seed);
    nursery.handle_run(&Run { unhurried: true, ..Run::implied(spec(PARENT), Vec::new()) });
    assert!(!keep(&mut nursery, 2), "nothing is known of the function yet");
    nursery.handle_brief(CODE.result(0), Value::done(), takes, MOST_KEPT_WORK);
    nursery
}

fn run(nursery: &mut Nursery, position: u64) {
    nursery.start(Time(0), Some(PARENT), id(position)).expect("it is waiting");
    let finish =
        Finish { results: vec![Value::done()], digest: Digest::default(), checkpoint: None, took_us: 1, work_us: 0 };
    assert!(nursery.finish(id(position), finish).is_none());
}

fn transcript(news: News) -> Vec<String> {
    let line = |(_, op)| match op {
        Op::Submit { child: Some(Child { place, stage: Stage::Begun }), .. } => format!("begun {place}"),
        Op::Submit { child: Some(Child { place, .. }), .. } => format!("waiting {place}"),
        _ => "finished".to_owned(),
    };
    news.into_iter().map(line).collect()
}

#[test]
fn trifles_are_kept_without_limit_and_other_children_only_until_they_are_worth_spreading() {
    for (takes, expected) in [(SUBMIT_WORK / 2, 1000), (MOST_KEPT_WORK / 3, 3)] {
        let mut nursery = nursery(takes);
        assert_eq!((10..1010).filter(|position| keep(&mut nursery, *position)).count(), expected);
    }
}

#[test]
fn the_node_hears_only_of_the_children_that_are_named_each_at_its_own_stage() {
    let mut nursery = nursery(Duration::ZERO);
    (10..14).for_each(|position| assert!(keep(&mut nursery, position)));
    (10..12).for_each(|position| run(&mut nursery, position));
    let news = nursery.precede(Some(PARENT), &mut Op::Get(vec![id(13).result(0), id(11).result(0)]));
    assert_eq!(transcript(news), ["waiting 3", "begun 1", "finished"]);
}

#[test]
fn a_child_that_runs_long_loses_ever_more_of_those_behind_it_and_is_revealed_in_the_end() {
    let mut nursery = nursery(Duration::ZERO);
    (10..111).for_each(|position| assert!(keep(&mut nursery, position)));
    nursery.start(Time(0), Some(PARENT), id(10));
    assert_eq!([0, 1, 2, 3].map(|stalls| nursery.poll(Time(0) + STALL * stalls).len()), [0, 16, 64, 20]);
    assert_eq!(transcript(nursery.poll(Time(0) + PATIENCE)), ["begun 0"]);
    assert!(!keep(&mut nursery, 111));
}

#[test]
fn results_whose_refs_are_gone_do_not_pile_up() {
    let mut nursery = nursery(Duration::ZERO);
    for position in 10..100_000 {
        assert!(keep(&mut nursery, position));
        run(&mut nursery, position);
    }
    assert!(nursery.litters.iter().count() < 20_000);
}
