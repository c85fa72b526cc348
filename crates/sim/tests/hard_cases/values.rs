//! Results whose makers or copies are lost.

use upwell_protocol::{Awaited, Failure, NodeId, Placement, ShardId};
use upwell_sim::workload::scenes::{self, Scene};
use upwell_sim::workload::{Checkpoints, Function, Instruction::*, Library};
use upwell_sim::{Damage, Death, Fault, HostId, Promise, finish_work};

use crate::{AWAY, GO_AWAY, HOME, PAUSE, TIMEOUT, destroy, run_until_started, stage, stage_unaudited};

/// Has one task read a result, destroys the machine that made it, and has the driver read it too.
fn reread_after_loss(maker: Function, expect: impl Fn(&[Failure]) -> bool) {
    stage(
        |library| scenes::reread(library, maker.clone(), GO_AWAY, PAUSE),
        |sim, reader| {
            run_until_started(sim, reader, 1)?;
            sim.run_for(PAUSE / 4)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert!(expect(sim.oracle().failures_shown()), "{:?}", sim.oracle().failures_shown());
            Ok(())
        },
    );
}

#[test]
fn an_unseeded_result_once_read_is_the_same_for_every_later_reader() {
    for large in [false, true] {
        reread_after_loss(Function { large, ..Function::of([Unseeded]) }, <[Failure]>::is_empty);
    }
}

#[test]
fn a_false_claim_to_be_deterministic_raises_an_error_and_never_gives_a_second_value() {
    let liar = Function { deterministic: true, large: true, ..Function::of([Unseeded]) };
    reread_after_loss(liar, |failures| matches!(failures, [Failure::Diverged { .. }, ..]));
}

#[test]
fn a_result_outlives_the_task_and_the_machine_that_made_it() {
    let write = |library: &mut Library| {
        let star =
            library.add(Function { export: Some(0), ..Function::of([Unseeded, Put { large: true, export: None }]) });
        let body = [Task(star.with(&[], &[]), GO_AWAY), Open(0), Release(0), Compute(PAUSE), Get(vec![1])];
        Scene { script: library.add(Function::of(body)), star }
    };
    stage(write, |sim, maker| {
        run_until_started(sim, maker, 1)?;
        sim.run_for(PAUSE / 4)?;
        sim.strike(destroy(AWAY));
        finish_work(sim)?;
        assert_eq!(sim.oracle().starts_of(maker), [AWAY]);
        Ok(())
    });
}

#[test]
fn lost_results_of_deterministic_tasks_are_rebuilt_from_their_lineage() {
    const LINKS: usize = 6;
    let link = Function { deterministic: true, large: true, ..Function::default() };
    stage(
        |library| scenes::chain(library, LINKS, link.clone(), GO_AWAY, PAUSE),
        |sim, link| {
            run_until_started(sim, link, LINKS)?;
            sim.run_for(PAUSE / 4)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(link).len(), 2 * LINKS);
            Ok(())
        },
    );
}

#[test]
fn an_actor_whose_replay_needs_a_lost_value_dies_rather_than_go_on_from_another_state() {
    const HOST: HostId = 0;
    let write = |library: &mut Library| {
        let maker = library.add(Function { large: true, ..Function::default() });
        let class = library.add(Function { checkpoints: Checkpoints::Never, ..Function::default() });
        let star = library.add(Function { checkpoints: Checkpoints::Never, ..Function::default() });
        let body = [
            Task(maker.with(&[], &[]), GO_AWAY),
            Actor(class.with(&[], &[]), Placement::Node { node: NodeId(HOST as u32), soft: true }, None),
            Call(1, star.with(&[0], &[])),
            Get(vec![2]),
            Compute(8 * PAUSE),
            Call(1, star.with(&[], &[])),
            Get(vec![3]),
        ];
        Scene { script: library.add(Function::of(body)), star }
    };
    stage_unaudited(write, |sim, method| {
        run_until_started(sim, method, 1)?;
        sim.run_for(PAUSE / 4)?;
        let (how, downtime) = (Death::Killed, PAUSE / 8);
        sim.strike(Fault::Stop { hosts: vec![AWAY, AWAY + 1, AWAY + 2], how, damage: Some(Damage::Emptied), downtime });
        sim.accept_loss(&[ShardId(AWAY as u32)]);
        // They are most of the voters too.
        sim.require(Promise::Recovery, TIMEOUT, |sim| {
            sim.statuses().any(|status| matches!(status.awaited, Some(Awaited::EmptyDisks(_))))
        })?;
        sim.strike(Fault::Resume);
        sim.require(Promise::Recovery, TIMEOUT, |sim| {
            sim.view().is_some_and(|view| view.is_lost(ShardId(AWAY as u32)))
        })?;
        sim.run_for(PAUSE / 4)?;
        sim.strike(Fault::Stop { hosts: vec![HOST], how, damage: None, downtime });
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown(), [Failure::Lost]);
        Ok(())
    });
}

fn late_put(library: &mut Library) -> Scene {
    let script = library.add(Function::of([Compute(PAUSE / 8), Put { large: true, export: None }, Get(vec![0])]));
    Scene { script, star: script }
}

#[test]
fn a_put_whose_only_file_rots_before_it_is_copied_is_written_again() {
    stage(late_put, |sim, _| {
        sim.strike(Fault::StallBlobs(PAUSE / 4));
        sim.run_for(PAUSE / 6)?;
        sim.strike(Fault::RotBlobs(HOME));
        finish_work(sim)
    });
}
