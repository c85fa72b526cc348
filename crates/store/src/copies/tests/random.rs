//! Faults mixed at random, under load.

use std::collections::BTreeSet;

use upwell_protocol::{Durability, Duration, NodeId};

use super::disk::Disk;
use super::world::World;

const SEEDS: u64 = 100;
const MACHINES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Crashes {
    OneAtATime,
    AnyAtOnce,
}

struct Run {
    world: World,
    crashes: Crashes,
    old_disks: Vec<Disk>,
}

impl Run {
    /// Only then may one machine lose what it had promised to keep.
    fn is_whole(&self) -> bool {
        let World { coordinator, machines, .. } = &self.world;
        coordinator.is_at_full_strength() && machines.iter().all(|machine| machine.copies.is_some())
    }

    fn strike(&mut self) {
        let whole = self.is_whole();
        let may_crash = whole || self.crashes == Crashes::AnyAtOnce;
        let world = &mut self.world;
        let at = world.dice.index(MACHINES);
        let down = world.machines[at].copies.is_none();
        match world.dice.below(14) {
            _ if down => world.restart(at),
            0 if may_crash => world.restart(at),
            1 if may_crash => {
                world.lose_power(at);
                world.coordinator.declare_dead(NodeId(at as u32));
            }
            2 if self.crashes == Crashes::AnyAtOnce => {
                (0..MACHINES).for_each(|at| world.lose_power(at));
                (0..MACHINES).for_each(|at| world.restart(at));
            }
            3 | 4 if whole => {
                world.lose_power(at);
                let disk = &mut world.machines[at].disk;
                match world.dice.below(3) {
                    0 => *disk = Disk::default(),
                    1 => *disk = self.old_disks[at].clone(),
                    _ => disk.flip_bits(&mut world.dice),
                }
                world.restart(at);
            }
            5 => self.old_disks[at] = world.machines[at].disk.clone(),
            6 | 7 => world.coordinator.hand_over(),
            8 => world.machines[at].paused_until = world.now + Duration::from_millis(world.dice.below(1_500)),
            9 => world.machines[at].cut_off = true,
            10 => world.machines[at].disk_hung = true,
            // It goes on running, and may not hear of its death for a while.
            11 if may_crash => world.coordinator.declare_dead(NodeId(at as u32)),
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        for at in 0..MACHINES {
            let machine = &mut self.world.machines[at];
            (machine.cut_off, machine.disk_hung) = (false, false);
            if !self.world.coordinator.living.contains(&machine.me) {
                self.world.restart(at);
            }
        }
    }
}

fn survive(seed: u64, durability: Durability, crashes: Crashes) {
    println!("seed {seed}");
    let world = World::new(seed, MACHINES as u32, 2, 3, durability);
    let mut run = Run { world, crashes, old_disks: vec![Disk::default(); MACHINES] };
    run.world.may_lose_replicated = durability == Durability::Memory && crashes == Crashes::AnyAtOnce;
    run.world.loss_percent = [0, 5, 20][run.world.dice.index(3)];
    run.world.attach_percent = [0, 50, 100][run.world.dice.index(3)];
    run.world.jitter_us = [1, 500, 5_000][run.world.dice.index(3)];
    for _ in 0..1_500 {
        let world = &mut run.world;
        let longest_ms = if world.dice.percent(3) { 400 } else { 5 };
        let ms = world.dice.below(longest_ms);
        world.run_for(ms);
        if world.dice.percent(20) {
            world.write_blobs(10)
        } else {
            world.write()
        }
        world.call_witnesses();
        if world.dice.percent(3) {
            run.strike();
        }
    }
    run.heal();
    let world = &mut run.world;
    world.loss_percent = 0;
    world.settle();
    world.coordinator.hand_over();
    world.settle();

    for (at, machine) in world.machines.iter().enumerate() {
        let held = world.promises.keys().filter(|&&shard| {
            world.primary(shard) == at || world.coordinator.config(shard).backups.contains(&machine.me)
        });
        let needed: BTreeSet<_> =
            held.flat_map(|shard| world.machines[world.primary(*shard)].led[shard].tables.blobs.clone()).collect();
        assert_eq!(machine.disk.blobs, needed, "machine {at} should hold just the blobs of its shards");
    }
    for _ in 0..200 {
        world.write();
        world.run_for(20);
    }
    world.settle();
    for machine in &world.machines {
        assert!(machine.disk.segments_in_use() < 20, "the disk should not grow with the log's history");
    }
}

#[test]
fn nothing_saved_to_disk_is_lost_and_progress_resumes() {
    (0..SEEDS).for_each(|seed| survive(seed, Durability::Disk, Crashes::AnyAtOnce));
}

#[test]
fn nothing_saved_is_lost_with_memory_durability_either() {
    (0..SEEDS).for_each(|seed| survive(seed, Durability::Memory, Crashes::AnyAtOnce));
}

#[test]
fn nothing_replicated_is_lost_while_machines_fail_one_at_a_time() {
    (0..SEEDS).for_each(|seed| survive(seed, Durability::Memory, Crashes::OneAtATime));
}
