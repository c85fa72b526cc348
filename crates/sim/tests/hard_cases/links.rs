//! A link that stays broken between two nodes that everyone else can reach.

use upwell_protocol::{Bundle, GroupSpec, NodeId, Placement, Strategy};
use upwell_sim::workload::groups::{Constraints, desks};
use upwell_sim::workload::scenes::Scene;
use upwell_sim::workload::{Function, Instruction::*, Library};
use upwell_sim::{Cut, Detail, Fault, Promise, Setup, Simulation, finish_work};

use crate::{AWAY, GO_AWAY, HOME, Outcome, PAUSE, TIMEOUT, TIMINGS, run_until_started, stage};

const ROUND_TRIPS: usize = 10;

/// A driver that sends one task after another away, each with a large argument and a large result.
fn actor_messages(library: &mut Library) -> Scene {
    let star = library.add(Function { large: true, ..Function::of([Unseeded]) });
    let actor_message = |nth| [Task(star.with(&[0], &[]), GO_AWAY), Get(vec![nth]), Compute(PAUSE / 8)];
    let body = [Put { large: true, export: None }].into_iter().chain((1..=ROUND_TRIPS).flat_map(actor_message));
    Scene { script: library.add(Function::of(body.collect::<Vec<_>>())), star }
}

fn warnings(sim: &Simulation) -> usize {
    let (home, away) = (NodeId(HOME as u32), NodeId(AWAY as u32));
    sim.trace().story().matches(&format!("is warned: Nodes {home} and {away} cannot reach each other")).count()
}

fn finish_and_mend(sim: &mut Simulation) -> Outcome {
    finish_work(sim)?;
    sim.strike(Fault::MendLinks);
    Ok(())
}

#[test]
fn shard_messages_and_blobs_go_round_a_link_that_stays_broken_and_the_driver_is_warned_once() {
    let both = [Cut::link(HOME, AWAY), Cut::link(AWAY, HOME)];
    for cuts in [&both[..], &both[..1], &both[1..]] {
        stage(actor_messages, |sim, task| {
            sim.strike(Fault::BreakLinks(cuts.to_vec()));
            finish_and_mend(sim)?;
            assert_eq!(sim.oracle().starts_of(task), [AWAY; ROUND_TRIPS]);
            assert_eq!(warnings(sim), 1);
            Ok(())
        });
    }
}

#[test]
fn a_bypass_that_breaks_too_gives_way_to_another() {
    stage(actor_messages, |sim, task| {
        // Only the founder, which leads, can reach both in the end.
        for (nth, other) in [AWAY, AWAY + 1, AWAY + 2].into_iter().enumerate() {
            sim.strike(Fault::BreakLinks(vec![Cut::link(if nth == 2 { AWAY } else { HOME }, other)]));
            run_until_started(sim, task, 2 * (nth + 1))?;
        }
        finish_and_mend(sim)
    });
}

#[test]
fn a_link_that_is_soon_mended_is_used_again_with_no_warning() {
    stage(actor_messages, |sim, task| {
        sim.strike(Fault::BreakLinks(vec![Cut::link(HOME, AWAY)]));
        run_until_started(sim, task, 1)?;
        sim.strike(Fault::MendLinks);
        sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty())?;
        assert_eq!(warnings(sim), 0);
        Ok(())
    });
}

/// After a pause the driver reserves a bundle on every node, and runs a task in each.
fn work_for_every_node(library: &mut Library, nodes: usize) -> Scene {
    let star = library.add(Function::default());
    let bundles = vec![Bundle { resources: desks(1), ..Bundle::default() }; nodes];
    let bundle_slot =
        |bundle: usize| Ask(Constraints { bundle_slot: Some((0, Some(bundle as u32))), ..Constraints::default() });
    let mut body = vec![Group(GroupSpec { strategy: Strategy::StrictSpread, bundles }), Compute(PAUSE)];
    body.extend((0..nodes).flat_map(|bundle| [bundle_slot(bundle), Task(star.with(&[], &[]), Placement::Anywhere)]));
    body.push(Get((1..=nodes).collect()));
    Scene { script: library.add(Function::of(body)), star }
}

#[test]
fn a_node_that_reaches_neither_of_its_global_schedulers_is_still_given_the_work_that_only_it_can_do() {
    const NODES: usize = 7;
    for seed in 0..TIMINGS {
        let mut library = Library::default();
        let Scene { script, star } = work_for_every_node(&mut library, NODES);
        let mut sim = Simulation::new(Setup::plain(seed, NODES), library, Detail::Faults);
        let outcome = sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).and_then(|()| {
            sim.run_for(PAUSE)?;
            let schedulers: Vec<_> = sim.view().unwrap().schedulers.iter().map(|node| node.0 as usize).collect();
            let leader = sim.statuses().find_map(|status| status.leader).unwrap().0 as usize;
            let victim = (0..NODES).find(|host| *host != leader && !schedulers.contains(host)).unwrap();
            sim.start_driver(script, leader);
            sim.run_for(PAUSE / 8)?;
            let outward = schedulers.iter().map(|scheduler| Cut::link(victim, *scheduler));
            let inward = schedulers.iter().map(|scheduler| Cut::link(*scheduler, victim)).filter(|_| seed % 2 == 0);
            sim.strike(Fault::BreakLinks(outward.chain(inward).collect()));
            finish_work(&mut sim)?;
            assert!(sim.oracle().starts_of(star).contains(&victim));
            Ok(())
        });
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}
