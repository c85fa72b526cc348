//! One behaviour each.

use upwell_protocol::{DiskSpace, Durability, Duration, Lsn, NodeId, ShardId, codec};

use super::machine::{Machine, Record};
use super::world::{LIMITS, World};
use crate::copies::{Contents, has_damage, read_logs};

const SHARD: ShardId = ShardId(0);

/// Machine 0 leads the only shard, and machines 1 and 2 are its backups.
fn three_copies(machines: u32) -> World {
    World::new(0, machines, 1, 3, Durability::Disk)
}

fn write_and_settle(world: &mut World, rounds: usize) {
    for _ in 0..rounds {
        world.write();
        world.run_for(1);
    }
    world.settle();
}

fn saved(world: &World) -> Lsn {
    world.promises[&SHARD].lsn
}

#[test]
fn a_shard_that_was_never_written_reports_its_empty_log_as_saved() {
    assert_eq!(three_copies(3).machines[0].led[&SHARD].saved, Some(Lsn(0)));
}

#[test]
fn a_save_costs_one_message_each_way_and_an_idle_shard_costs_nothing() {
    let mut world = three_copies(3);
    (world.messages, world.disk_ops) = (0, 0);
    world.machines[0].append(world.now, SHARD, &Record::Filler(0, Vec::new()));
    world.machines[0].copies.as_mut().unwrap().flush(world.now, SHARD);
    world.run_until(|world| saved(world) == Lsn(1));
    assert_eq!((world.messages, world.disk_ops), (2 * 2, 3 * 2));
    world.settle();
    let disk_ops = world.disk_ops;
    world.run_for(60_000);
    assert_eq!((world.messages, world.disk_ops), (2 * 2, disk_ops));
}

#[test]
fn a_save_waits_for_every_disk_until_the_slow_backup_is_replaced() {
    let mut world = three_copies(4);
    world.machines[2].disk_hung = true;
    world.write();
    world.run_for(500);
    assert_eq!(saved(&world), Lsn(0));
    world.run_until(|world| saved(world) > Lsn(0) && world.coordinator.is_at_full_strength());
    assert_eq!(world.coordinator.evictions, [world.machines[2].me]);
}

#[test]
fn with_memory_durability_a_record_is_replicated_without_any_disk_but_not_saved() {
    let mut world = World::new(0, 3, 1, 3, Durability::Memory);
    world.settle();
    world.machines.iter_mut().for_each(|machine| machine.disk_hung = true);
    world.write();
    world.run_until(|world| world.machines[0].led[&ShardId(0)].replicated > Lsn(0));
    world.run_for(100);
    assert_eq!(saved(&world), Lsn(0));
}

#[test]
fn without_durability_nothing_is_written_or_retained() {
    let mut world = World::new(0, 1, 1, 1, Durability::None);
    world.write_blobs(1);
    write_and_settle(&mut world, 500);
    assert_eq!(world.disk_ops, 0);
    assert_eq!(world.machines[0].copies.as_ref().unwrap().copies[&SHARD].bytes(), 0);
}

#[test]
fn a_lone_copy_saves_nothing_and_copies_no_blob() {
    let mut world = three_copies(3);
    for at in [1, 2] {
        world.lose_power(at);
        world.coordinator.declare_dead(NodeId(at as u32));
    }
    world.run_for(100);
    world.write();
    world.write_blobs(1);
    world.run_for(10_000);
    assert_eq!((saved(&world), world.machines[0].led[&SHARD].copying.len()), (Lsn(0), 1));
    world.restart(1);
    world.run_until(|world| saved(world) > Lsn(0) && world.machines[0].led[&SHARD].copying.is_empty());
}

/// Machine 0 is left with a shard that has a blob, which it is slow to send. Returns the learners that are fetching that.
fn lose_both_backups(world: &mut World) -> Vec<usize> {
    while world.machines[0].led[&SHARD].tables.blobs.is_empty() {
        world.write_blobs(1);
        write_and_settle(world, 1);
    }
    world.machines[0].slow_to_send = true;
    for at in [1, 2] {
        world.lose_power(at);
        world.coordinator.declare_dead(NodeId(at as u32));
    }
    world.run_for(1_000);
    fetchers(world)
}

fn fetchers(world: &World) -> Vec<usize> {
    (3..5).filter(|at| !world.machines[*at].fetching.is_empty()).collect()
}

#[test]
fn a_lone_copy_gives_one_learner_a_head_start_but_does_not_wait_long_for_it() {
    let mut world = three_copies(5);
    assert_eq!(lose_both_backups(&mut world).len(), 1);
    world.run_for(5_000);
    assert_eq!(fetchers(&world), [3, 4]);
}

#[test]
fn a_lone_copy_turns_to_its_other_learner_once_the_first_has_died() {
    let mut world = three_copies(5);
    let first = lose_both_backups(&mut world)[0];
    world.lose_power(first);
    world.coordinator.declare_dead(NodeId(first as u32));
    world.run_for(100);
    assert!(fetchers(&world).iter().any(|at| *at != first));
}

#[test]
fn a_primary_that_was_paused_or_whose_disk_stalled_too_evicts_no_one() {
    let mut world = three_copies(3);
    world.write();
    world.run_for(0);
    world.machines[0].paused_until = world.now + Duration::from_secs(10);
    world.settle();
    world.machines.iter_mut().for_each(|machine| machine.disk_hung = true);
    world.write();
    world.run_for(10_000);
    world.machines.iter_mut().for_each(|machine| machine.disk_hung = false);
    world.settle();
    assert_eq!(world.coordinator.evictions, []);
}

#[test]
fn a_short_stall_of_every_backup_at_once_evicts_none() {
    let mut world = three_copies(4);
    world.machines[1..].iter_mut().for_each(|machine| machine.paused_until = world.now + Duration::from_secs(3));
    write_and_settle(&mut world, 1);
    assert_eq!(world.coordinator.evictions, []);
}

#[test]
fn a_backup_may_take_any_time_over_a_blob_as_long_as_pieces_of_it_keep_coming() {
    let mut world = three_copies(4);
    world.machines[0].slow_to_send = true;
    while world.machines[1].fetching.is_empty() {
        world.write_blobs(1);
        world.run_for(10);
    }
    for _ in 0..30 {
        for machine in &mut world.machines {
            machine.fetching.keys().for_each(|blob| machine.copies.as_mut().unwrap().handle_blob_advanced(*blob));
        }
        world.run_for(10_000);
    }
    assert_eq!(world.coordinator.evictions, []);
    world.run_for(70_000);
    assert_ne!(world.coordinator.evictions, []);
}

#[test]
fn a_deposed_primary_gives_up_its_longer_log() {
    let mut world = three_copies(3);
    world.machines[0].cut_off = true;
    (0..10).for_each(|_| world.write());
    world.coordinator.hand_over();
    world.run_for(10);
    world.write();
    world.machines[0].cut_off = false;
    world.settle();
    let before = saved(&world);
    world.coordinator.hand_over();
    world.settle();
    assert_eq!((world.primary(SHARD), saved(&world)), (0, before));
}

#[test]
fn an_empty_learner_is_in_sync_under_steady_load_with_all_the_blobs() {
    let mut world = three_copies(4);
    (0..100).for_each(|_| world.write_blobs(100));
    write_and_settle(&mut world, 200);
    world.lose_power(1);
    world.coordinator.declare_dead(NodeId(1));
    world.run_until(|world| {
        for _ in 0..5 {
            world.write();
            world.run_for(1);
        }
        world.coordinator.is_at_full_strength()
    });
    assert_eq!(world.machines[3].disk.blobs.len(), 100);
}

#[test]
fn a_learner_in_sync_in_an_unsaved_epoch_has_the_blobs_that_only_another_backups_log_names() {
    let mut world = three_copies(4);
    let [longer, shorter] = [0, 1].map(|nth| world.coordinator.config(SHARD).backups[nth].node.0 as usize);
    world.write_blobs(1);
    while world.machines[shorter].disk.blobs.is_empty() {
        world.run_for_us(10);
    }
    world.machines[shorter].cut_off = true;
    world.run_for(1);
    world.lose_power(0);
    (world.machines[longer].cut_off, world.machines[shorter].cut_off) = (true, false);
    world.coordinator.declare_dead(NodeId(0));
    world.run_until(|world| world.coordinator.is_at_full_strength());
    assert!(world.machines[shorter].led[&SHARD].tables.blobs.is_empty());
    assert_eq!(world.machines[3].disk.blobs.len(), 1);
}

#[test]
fn no_learner_is_in_sync_without_what_a_reader_has_heard_of_from_witnesses() {
    let mut unknown_to_the_primary = 0;
    for learning_us in (0..2_000).step_by(20) {
        let mut world = three_copies(4);
        world.lose_power(1);
        world.coordinator.declare_dead(NodeId(1));
        world.run_for_us(learning_us);
        world.machines[3].cut_off = true;
        world.write();
        world.call_witnesses();
        world.run_for(0);
        world.machines[2].cut_off = true;
        world.run_for(10);
        unknown_to_the_primary += u32::from(world.witnessed.get(&SHARD).is_some_and(|it| it.lsn > saved(&world)));
        world.lose_power(0);
        world.coordinator.declare_dead(NodeId(0));
        world.machines.iter_mut().for_each(|machine| machine.cut_off = false);
        world.run_until(|world| world.machines[2..].iter().any(|machine| machine.led.contains_key(&SHARD)));
    }
    assert!(unknown_to_the_primary > 0);
}

/// The primary's only blob has rotted, and machine 3 is to take the place of machine 1.
fn a_learner_of_a_rotten_primary() -> World {
    let mut world = three_copies(4);
    world.write_blobs(1);
    world.settle();
    world.rot(0);
    world.lose_power(1);
    world.coordinator.declare_dead(NodeId(1));
    world
}

#[test]
fn no_learner_is_in_sync_without_a_blob_that_a_backup_has_however_slowly_it_comes() {
    let mut world = a_learner_of_a_rotten_primary();
    world.machines[2].slow_to_send = true;
    world.run_for(600_000);
    assert!(!world.coordinator.is_at_full_strength());
    world.write();
    let written = world.machines[0].led[&SHARD].tables.lsn;
    world.run_until(|world| saved(world) == written);
    world.machines[2].slow_to_send = false;
    world.run_until(|world| world.coordinator.is_at_full_strength());
    assert_eq!(world.machines[3].disk.blobs.len(), 1);
}

#[test]
fn a_blob_that_every_backup_lacks_holds_up_no_learner() {
    let mut world = a_learner_of_a_rotten_primary();
    world.rot(2);
    world.run_until(|world| world.coordinator.is_at_full_strength());
}

#[test]
fn after_losing_power_everywhere_the_furthest_disk_wins_over_an_old_and_an_empty_one() {
    let mut world = three_copies(3);
    write_and_settle(&mut world, 50);
    let old = world.machines[0].disk.clone();
    write_and_settle(&mut world, 50);
    let before = saved(&world);
    (0..3).for_each(|at| world.lose_power(at));
    (world.machines[0].disk, world.machines[1].disk) = (old, Default::default());
    (0..3).for_each(|at| world.restart(at));
    world.settle();
    assert_eq!((world.primary(SHARD), saved(&world)), (2, before));
}

#[test]
fn a_copy_that_is_half_restored_when_power_is_lost_is_never_taken_for_the_furthest() {
    for restoring_ms in 0..20 {
        let mut world = World::new(restoring_ms, 2, 1, 2, Durability::Disk);
        (0..100).for_each(|_| world.write_blobs(100));
        world.settle();
        world.machines[1].disk = Default::default();
        world.restart(1);
        world.run_for(restoring_ms);
        (0..2).for_each(|at| world.restart(at));
        world.settle();
        assert!(world.machines.iter().all(|machine| machine.disk.blobs.len() == 100));
    }
}

#[test]
fn the_only_copy_is_never_taken_for_a_shorter_log_wherever_a_bit_flips() {
    let mut refusals = 0;
    for seed in 0..300 {
        let mut world = World::new(seed, 1, 1, 1, Durability::Disk);
        write_and_settle(&mut world, seed as usize % 60);
        world.lose_power(0);
        world.machines[0].disk.flip_bits(&mut world.dice);
        let files = world.machines[0].disk.segments_in_use();
        world.restart(0);
        world.run_for(1_000);
        if world.coordinator.config(SHARD).primary.is_none() {
            assert_eq!(
                (world.coordinator.replica_reports(SHARD), world.machines[0].disk.segments_in_use()),
                (vec![None], files)
            );
            refusals += 1;
        }
    }
    assert!(refusals > 0);
}

#[test]
fn the_only_copy_survives_one_flipped_bit_after_each_power_cut() {
    for seed in 0..300 {
        let mut world = World::new(seed, 1, 1, 1, Durability::Disk);
        for _ in 0..3 {
            write_and_settle(&mut world, seed as usize % 60);
            let before = saved(&world);
            world.lose_power(0);
            world.machines[0].disk.flip_a_bit(&mut world.dice);
            world.restart(0);
            world.settle();
            assert!(world.coordinator.config(SHARD).primary.is_some() && saved(&world) >= before, "seed {seed}");
        }
    }
}

#[test]
fn the_only_copy_survives_losing_power_at_any_moment() {
    for seed in 0..30 {
        let mut world = World::new(seed, 1, 1, 1, Durability::Disk);
        world.jitter_us = 3_000;
        for _ in 0..3_000 {
            world.write();
            world.run_for(1);
            if world.dice.percent(2) {
                world.restart(0);
            }
        }
        world.settle();
    }
}

#[test]
fn an_idle_shard_does_not_pin_old_segments() {
    let mut world = World::new(0, 3, 2, 3, Durability::Disk);
    write_and_settle(&mut world, 5);
    for serial in 0..3_000 {
        world.machines[1].append(world.now, ShardId(1), &Record::Filler(serial, vec![0; 100]));
        world.machines[1].copies.as_mut().unwrap().flush(world.now, ShardId(1));
        world.run_for(1);
        assert!(world.machines.iter().all(|machine| machine.disk.segments_in_use() < 12));
    }
    (0..3).for_each(|at| world.lose_power(at));
    (0..3).for_each(|at| world.restart(at));
    world.settle();
}

#[test]
fn a_copy_that_is_no_longer_listed_stays_until_the_shard_is_at_full_strength() {
    let mut world = three_copies(4);
    world.write_blobs(1);
    world.settle();
    world.machines[3].disk_hung = true;
    world.restart(1);
    world.run_for(500);
    assert_eq!(world.machines[1].disk.blobs.len(), 1);
    world.machines[3].disk_hung = false;
    world.settle();
    assert!(world.machines[1].disk.blobs.is_empty() && world.machines[1].copies.as_ref().unwrap().copies.is_empty());
}

#[test]
fn a_long_record_goes_in_parts_and_counts_whole_or_not_at_all() {
    let mut outcomes = std::collections::BTreeSet::new();
    for sending_us in (0..6_000).step_by(200) {
        let mut world = three_copies(4);
        let Machine { copies, led, .. } = &mut world.machines[0];
        let (copies, record) = (copies.as_mut().unwrap(), Record::Filler(0, vec![7; 20_000]));
        led.get_mut(&SHARD).unwrap().apply(&record);
        copies.append(SHARD, &record);
        copies.flush(world.now, SHARD);
        world.run_for_us(sending_us);
        world.lose_power(0);
        world.coordinator.declare_dead(NodeId(0));
        world.settle();
        outcomes.insert(saved(&world));
        world.coordinator.hand_over();
        world.settle();
    }
    assert_eq!(Vec::from_iter(outcomes), [Lsn(0), Lsn(1)]);
}

#[test]
fn damage_on_every_disk_loses_nothing_of_which_any_has_a_sound_copy() {
    let mut mendings = 0;
    for seed in 0..100 {
        let mut world = World::new(seed, 3, 2, 3, Durability::Disk);
        write_and_settle(&mut world, 20 + seed as usize);
        let before = saved(&world);
        (0..3).for_each(|at| world.lose_power(at));
        for at in 0..3 {
            world.machines[at].disk.flip_bits(&mut world.dice);
        }
        mendings += u32::from(world.machines.iter().all(|it| !read_logs(it.disk.image()).contains_key(&SHARD)));
        (0..3).for_each(|at| world.restart(at));
        world.settle();
        assert_eq!(saved(&world), before);
    }
    assert!(mendings > 0);
}

#[test]
fn an_entry_or_a_snapshot_that_is_damaged_in_other_bytes_on_every_disk_is_put_together() {
    let mut mendings = [0; 2];
    for seed in 0..200 {
        let mut world = World::new(seed, 3, 2, 3, Durability::Disk);
        write_and_settle(&mut world, 20 + seed as usize / 2);
        let before = saved(&world);
        (0..3).for_each(|at| world.lose_power(at));
        let Contents { snapshot, batches, .. } = read_logs(world.machines[0].disk.image()).remove(&SHARD).unwrap();
        let whole = if seed % 2 == 0 { snapshot } else { batches.into_iter().max_by_key(|it| it.len()) };
        let Some(struck) = whole.as_ref().and_then(|whole| whole.get(..48)) else { continue };
        for (at, machine) in world.machines.iter_mut().enumerate() {
            for file in machine.disk.files.values_mut() {
                while let Some(start) = file.windows(struck.len()).position(|bytes| bytes == struck) {
                    file[start + 20 * at..][..8].iter_mut().for_each(|byte| *byte ^= 0x55);
                }
            }
        }
        let is_needed = world.machines.iter().all(|it| !read_logs(it.disk.image()).contains_key(&SHARD));
        mendings[seed as usize % 2] += u32::from(is_needed);
        (0..3).for_each(|at| world.restart(at));
        world.settle();
        assert_eq!(saved(&world), before);
    }
    assert!(mendings.iter().all(|count| *count > 10), "{mendings:?}");
}

#[test]
fn an_entry_needs_no_sound_frame_on_any_disk_nor_sound_neighbours() {
    for seed in 0..100 {
        let mut world = World::new(seed, 3, 2, 3, Durability::Disk);
        write_and_settle(&mut world, 20 + seed as usize);
        let before = saved(&world);
        (0..3).for_each(|at| world.lose_power(at));
        let batches = read_logs(world.machines[0].disk.image()).remove(&SHARD).unwrap().batches;
        for (at, machine) in world.machines.iter_mut().enumerate() {
            let last = machine.disk.files.keys().max().cloned();
            for (name, file) in &mut machine.disk.files {
                let starts = |bytes: &[u8]| Vec::from_iter((0..file.len()).filter(|it| file[*it..].starts_with(bytes)));
                let mut frames = starts(b"UPWL");
                frames.pop_if(|_| Some(name) == last.as_ref());
                // Each is left on one disk. On the others it loses its position, its length and its checksum.
                let struck = batches.iter().enumerate().filter(|(index, it)| index % 3 != at && it.len() >= 24);
                let struck = Vec::from_iter(struck.flat_map(|(_, batch)| starts(batch)));
                frames.into_iter().for_each(|start| file[start..][..30].fill(0xff));
                struck.into_iter().for_each(|start| file[start - 20..][..24].fill(0xff));
            }
        }
        (0..3).for_each(|at| world.restart(at));
        world.settle();
        assert_eq!(saved(&world), before);
    }
}

#[test]
fn damage_that_is_found_in_time_is_written_over_from_memory() {
    let mut findings = 0;
    for seed in 0..50 {
        let mut world = World::new(seed, 1, 1, 1, Durability::Disk);
        write_and_settle(&mut world, 30);
        world.machines[0].disk.flip_bits(&mut world.dice);
        if has_damage(world.machines[0].disk.image()) {
            findings += 1;
            world.machines[0].copies.as_mut().unwrap().handle_log_damaged(world.now);
            world.settle();
            assert!(!has_damage(world.machines[0].disk.image()));
        }
        world.restart(0);
        world.settle();
    }
    assert!(findings > 40);
}

#[test]
fn a_start_writes_next_to_nothing() {
    let mut world = World::new(0, 1, 1, 1, Durability::Disk);
    write_and_settle(&mut world, 30);
    let found = world.machines[0].disk.files.clone();
    world.restart(0);
    world.settle();
    let written = world.machines[0].disk.files.iter().filter(|(name, _)| !found.contains_key(*name));
    assert!(written.map(|(_, bytes)| bytes.len()).sum::<usize>() < LIMITS.message_bytes);
}

#[test]
fn a_rewrite_waits_for_room_and_saves_go_on_meanwhile() {
    let mut world = World::new(0, 1, 1, 1, Durability::Disk);
    let measure = |world: &mut World, free_bytes| {
        let space = DiskSpace { free_bytes, reserve_bytes: 1 << 20, ..DiskSpace::default() };
        world.machines[0].copies.as_mut().unwrap().handle_space(world.now, space);
    };
    measure(&mut world, 100);
    write_and_settle(&mut world, 300);
    let segments = world.machines[0].disk.segments_in_use();
    measure(&mut world, 1 << 30);
    world.settle();
    assert!(2 * world.machines[0].disk.segments_in_use() < segments);
    world.restart(0);
    world.settle();
}

#[test]
fn a_learner_may_take_any_time_over_its_copy_as_long_as_its_disk_goes_on() {
    let mut world = three_copies(4);
    world.machines[0].append(world.now, SHARD, &Record::Filler(0, vec![7; 2_000]));
    let Machine { copies, led, .. } = &mut world.machines[0];
    copies.as_mut().unwrap().snapshot(world.now, SHARD, None, codec::encode(&led[&SHARD].tables).into());
    world.settle();
    world.lose_power(1);
    world.coordinator.declare_dead(NodeId(1));
    world.machines[3].sync_us = 300_000;
    let began = world.now;
    world.run_until(|world| world.coordinator.is_at_full_strength());
    assert!(world.now - began > Duration::from_secs(10));
    assert_eq!(world.coordinator.evictions, []);
}
