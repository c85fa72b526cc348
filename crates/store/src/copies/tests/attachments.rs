//! Blobs that travel with their records.

use upwell_protocol::{Durability, Lsn, NodeId, ShardId};

use super::machine::Record;
use super::world::World;

const SHARD: ShardId = ShardId(0);

/// The primary has named a blob that it alone has, and every copy has written the record.
fn with_blob_under_way() -> World {
    let mut world = World::new(1, 3, 1, 3, Durability::Disk);
    (world.attach_percent, world.machines[0].slow_to_send) = (100, true);
    world.write_blobs(1);
    world.run_for(30);
    assert_eq!(named_blobs(&world), 1);
    world
}

fn named_blobs(world: &World) -> usize {
    world.machines[world.primary(SHARD)].led[&SHARD].tables.blobs.len()
}

#[test]
fn a_record_is_not_saved_until_every_copy_has_its_attachment() {
    let mut world = with_blob_under_way();
    assert_eq!(world.promises[&SHARD].lsn, Lsn(0));
    world.machines[0].slow_to_send = false;
    world.settle();
    assert_eq!(world.promises[&SHARD].lsn, Lsn(1));
}

#[test]
fn a_backup_that_is_promoted_without_an_attachment_gives_up_its_record() {
    let mut world = with_blob_under_way();
    world.lose_power(0);
    world.coordinator.declare_dead(NodeId(0));
    world.run_for(100);
    assert_eq!(named_blobs(&world), 0);
}

#[test]
fn a_primary_that_loses_an_attachment_before_it_is_copied_leaves_the_shard_to_go_on_without_it() {
    let mut world = with_blob_under_way();
    world.rot(0);
    world.settle();
    assert_eq!(named_blobs(&world), 0);
}

#[test]
fn a_power_cut_just_after_an_attachment_is_dropped_loses_no_saved_record() {
    let mut world = with_blob_under_way();
    let blob = *world.machines[0].disk.blobs.first().unwrap();
    let primary = &mut world.machines[0];
    let lsn = primary.append(world.now, SHARD, &Record::Free(blob));
    primary.led.get_mut(&SHARD).unwrap().freed.push((lsn, blob));
    primary.copies.as_mut().unwrap().flush(world.now, SHARD);
    primary.slow_to_send = false;
    while world.promises[&SHARD].lsn < lsn || world.machines.iter().any(|machine| !machine.disk.blobs.is_empty()) {
        world.run_for_us(50);
    }
    (0..3).for_each(|at| world.lose_power(at));
    (0..3).for_each(|at| world.restart(at));
    world.settle();
    assert_eq!(world.machines[world.primary(SHARD)].led[&SHARD].tables.lsn, lsn);
}
