//! A saved record is never lost or changed, and each defence is needed for that.

use upwell_model::replication::*;
use upwell_model::{assert_broken, assert_sound};

const ONE_WRITE: Budget = Budget { writes: 1, deaths: 0, power_cuts: 0, evictions: 0, slowdowns: 0, bad_disks: 0 };

fn shard(copies: usize, budget: Budget) -> Replication {
    Replication {
        copies,
        from_founding: false,
        in_memory: false,
        has_watermarks: false,
        has_blob: false,
        attaches: false,
        budget,
        defect: None,
    }
}

fn with(defect: Defect, copies: usize, budget: Budget) -> Replication {
    Replication { defect: Some(defect), ..shard(copies, budget) }
}

#[test]
fn saved_records_survive_a_death_and_the_way_home() {
    let budget = Budget { writes: 2, deaths: 1, bad_disks: 1, ..ONE_WRITE };
    assert_sound(shard(3, budget), &[TWO_PRIMARIES, DIVERGED, SAVED_AWAY, HANDED_BACK]);
}

#[test]
fn saved_records_survive_a_second_death_during_recovery() {
    assert_sound(shard(3, Budget { deaths: 2, ..ONE_WRITE }), &[TWO_PRIMARIES, DIVERGED, HANDED_BACK]);
}

#[test]
fn saved_records_survive_the_death_of_both_of_two_copies() {
    assert_sound(shard(2, Budget { deaths: 2, bad_disks: 1, ..ONE_WRITE }), &[AWAITS_REPLICA_REPORTS, HANDED_BACK]);
}

#[test]
fn saved_records_survive_a_power_cut_and_a_bad_disk() {
    assert_sound(
        shard(3, Budget { writes: 2, power_cuts: 1, bad_disks: 1, ..ONE_WRITE }),
        &[AWAITS_REPLICA_REPORTS, DIVERGED],
    );
}

#[test]
fn saved_records_survive_an_eviction_and_a_death() {
    for copies in [2, 3] {
        assert_sound(shard(copies, Budget { deaths: 1, evictions: 1, ..ONE_WRITE }), &[EVICTED, HANDED_BACK]);
    }
}

#[test]
fn saved_records_survive_copies_being_dropped_and_taken_on_again() {
    assert_sound(shard(2, Budget { evictions: 2, ..ONE_WRITE }), &[EVICTED]);
}

#[test]
fn saved_records_survive_a_slow_or_silent_backup_and_a_death() {
    for copies in [2, 3] {
        assert_sound(shard(copies, Budget { deaths: 1, slowdowns: 1, ..ONE_WRITE }), &[LEFT_BEHIND, HANDED_BACK]);
    }
}

#[test]
fn saved_records_survive_a_demotion_a_power_cut_and_a_bad_disk() {
    assert_sound(shard(3, Budget { power_cuts: 1, slowdowns: 1, bad_disks: 1, ..ONE_WRITE }), &[LEFT_BEHIND]);
}

#[test]
fn saving_without_a_silent_backup_before_that_is_committed_loses_a_record() {
    let budget = Budget { deaths: 1, slowdowns: 1, ..ONE_WRITE };
    assert_broken(with(Defect::DemotesBeforeTheCommit, 3, budget), NEVER_LOST);
}

#[test]
fn saved_records_survive_a_death_while_the_shard_is_founded() {
    let model = Replication { from_founding: true, ..shard(3, Budget { deaths: 1, ..ONE_WRITE }) };
    assert_sound(model, &[TWO_PRIMARIES, HANDED_BACK]);
}

#[test]
fn saving_before_the_backups_have_a_record_loses_it() {
    assert_broken(with(Defect::SavesWithoutBackups, 3, Budget { deaths: 1, ..ONE_WRITE }), NEVER_LOST);
}

#[test]
fn saving_without_a_learner_that_may_have_been_in_sync_loses_a_record() {
    assert_broken(with(Defect::SavesWithoutClosingLearners, 3, Budget { deaths: 1, ..ONE_WRITE }), NEVER_LOST);
}

#[test]
fn saving_on_one_machine_loses_a_record_with_its_disk() {
    assert_broken(with(Defect::SavesAlone, 2, Budget { deaths: 2, bad_disks: 1, ..ONE_WRITE }), NEVER_LOST);
}

#[test]
fn acknowledging_before_the_sync_loses_a_record() {
    let budget = Budget { power_cuts: 1, bad_disks: 1, ..ONE_WRITE };
    assert_broken(with(Defect::AcknowledgesBeforeSyncing, 3, budget), NEVER_LOST);
}

#[test]
fn without_the_fence_two_primaries_save_at_one_position() {
    assert_broken(with(Defect::NoFence, 3, Budget { deaths: 1, ..ONE_WRITE }), NEVER_FORKED);
}

#[test]
fn promoting_an_out_of_sync_copy_loses_a_record() {
    assert_broken(with(Defect::PromotesLearners, 2, Budget { deaths: 2, ..ONE_WRITE }), NEVER_LOST);
}

#[test]
fn proving_a_learner_on_an_old_receipt_makes_a_backup_of_a_deleted_copy() {
    let budget = Budget { evictions: 1, deaths: 1, ..ONE_WRITE };
    assert_broken(with(Defect::ProvesOnOldReceipts, 2, budget), BACKUPS_ARE_COMPLETE);
}

#[test]
fn going_on_from_the_first_replica_report_loses_a_record() {
    let budget = Budget { power_cuts: 1, bad_disks: 1, ..ONE_WRITE };
    assert_broken(with(Defect::TakesTheFirstReplicaReport, 3, budget), NEVER_LOST);
}

#[test]
fn saved_records_survive_a_power_cut_and_two_bad_disks_of_three() {
    let budget = Budget { power_cuts: 1, bad_disks: 2, ..ONE_WRITE };
    assert_sound(shard(3, budget), &[AWAITS_REPLICA_REPORTS]);
    assert_broken(with(Defect::TakesAnyTwoReplicaReports, 3, budget), NEVER_LOST);
}

#[test]
fn two_bad_disks_of_two_can_lose_a_record() {
    assert_broken(shard(2, Budget { power_cuts: 1, bad_disks: 2, ..ONE_WRITE }), NEVER_LOST);
}

fn with_blob(copies: usize, budget: Budget) -> Replication {
    Replication { has_blob: true, ..shard(copies, Budget { writes: 0, bad_disks: 1, ..budget }) }
}

#[test]
fn a_blob_survives_an_empty_disk_and_two_power_cuts() {
    assert_sound(with_blob(2, Budget { power_cuts: 2, ..ONE_WRITE }), &[AWAITS_REPLICA_REPORTS, HANDED_BACK]);
}

#[test]
fn a_blob_survives_an_empty_disk_and_two_deaths() {
    assert_sound(with_blob(2, Budget { deaths: 2, ..ONE_WRITE }), &[AWAITS_REPLICA_REPORTS, HANDED_BACK]);
}

#[test]
fn feeding_an_emptied_copy_its_log_first_can_make_it_a_primary_without_the_blob() {
    let defect = Some(Defect::FeedsTheLogBeforeTheBlob);
    for budget in [Budget { power_cuts: 2, ..ONE_WRITE }, Budget { deaths: 2, ..ONE_WRITE }] {
        assert_broken(Replication { defect, ..with_blob(2, budget) }, BLOB_IS_KEPT);
    }
}

fn in_memory(copies: usize, budget: Budget) -> Replication {
    Replication { in_memory: true, ..shard(copies, budget) }
}

#[test]
fn replicated_records_survive_a_promotion_between_the_marks() {
    assert_sound(in_memory(3, Budget { deaths: 1, ..ONE_WRITE }), &[BETWEEN_MARKS, TWO_PRIMARIES, HANDED_BACK]);
}

#[test]
fn replicated_records_survive_an_eviction_and_a_death_between_the_marks() {
    assert_sound(in_memory(2, Budget { deaths: 1, evictions: 1, ..ONE_WRITE }), &[BETWEEN_MARKS, EVICTED]);
}

#[test]
fn after_a_power_cut_between_the_marks_a_shard_goes_on_by_itself_with_all_that_was_saved() {
    let budget = Budget { writes: 2, power_cuts: 1, bad_disks: 1, ..ONE_WRITE };
    assert_sound(in_memory(2, budget), &[TAIL_LOST, AWAITS_REPLICA_REPORTS]);
}

#[test]
fn in_memory_a_shard_survives_two_deaths_while_it_is_founded() {
    // A write would take the search to 20 million states, so the next test has the write and only one death.
    let model = Replication { from_founding: true, ..in_memory(2, Budget { writes: 0, deaths: 2, ..ONE_WRITE }) };
    assert_sound(model, &[HANDED_BACK]);
}

#[test]
fn replicated_records_survive_a_death_while_the_shard_is_founded() {
    let model = Replication { from_founding: true, ..in_memory(2, Budget { deaths: 1, ..ONE_WRITE }) };
    assert_sound(model, &[BETWEEN_MARKS, HANDED_BACK]);
}

#[test]
fn replicated_records_survive_a_power_cut_and_a_death_unless_every_copy_lost_its_tail() {
    let budget = Budget { power_cuts: 1, deaths: 1, ..ONE_WRITE };
    assert_sound(in_memory(2, budget), &[BETWEEN_MARKS, TAIL_LOST]);
}

#[test]
fn in_memory_one_copy_is_enough_to_go_on_from_if_it_is_sure_and_two_are_not_otherwise() {
    let model =
        Replication { has_watermarks: true, ..in_memory(3, Budget { power_cuts: 1, bad_disks: 1, ..ONE_WRITE }) };
    assert_sound(model, &[BETWEEN_MARKS, AWAITS_REPLICA_REPORTS, TAIL_LOST, GOES_ON_WITHOUT]);
    let budget = Budget { bad_disks: 2, ..model.budget };
    assert_broken(Replication { defect: Some(Defect::TakesAnyTwoReplicaReports), budget, ..model }, REPLICATED_IS_KEPT);
}

#[test]
fn in_memory_a_blob_survives_an_empty_disk_and_two_deaths() {
    let model = Replication { in_memory: true, ..with_blob(2, Budget { deaths: 2, ..ONE_WRITE }) };
    assert_sound(model, &[AWAITS_REPLICA_REPORTS, HANDED_BACK]);
    assert_broken(Replication { defect: Some(Defect::FeedsTheLogBeforeTheBlob), ..model }, BLOB_IS_KEPT);
}

#[test]
fn replicating_in_the_process_and_not_the_kernel_loses_a_record_when_all_are_killed() {
    let model = in_memory(2, Budget { power_cuts: 1, ..ONE_WRITE });
    assert_broken(Replication { defect: Some(Defect::ReplicatesInTheProcess), ..model }, REPLICATED_IS_KEPT);
}

#[test]
fn proving_a_learner_that_lacks_what_is_replicated_loses_a_record() {
    let model = in_memory(2, Budget { evictions: 1, ..ONE_WRITE });
    assert_broken(Replication { defect: Some(Defect::ProvesWithoutWhatIsReplicated), ..model }, REPLICATED_IS_KEPT);
}

#[test]
fn calling_a_replicated_record_saved_loses_it_in_a_power_cut() {
    let model = in_memory(2, Budget { power_cuts: 1, bad_disks: 1, ..ONE_WRITE });
    assert_broken(Replication { defect: Some(Defect::AcknowledgesBeforeSyncing), ..model }, NEVER_LOST);
}

fn attaching(copies: usize, budget: Budget) -> Replication {
    Replication { attaches: true, ..shard(copies, budget) }
}

#[test]
fn a_record_and_its_attachment_survive_a_death_together_or_not_at_all() {
    assert_sound(attaching(3, Budget { deaths: 1, ..ONE_WRITE }), &[AWAITS_ATTACHMENT, HANDED_BACK]);
}

#[test]
fn a_record_and_its_attachment_survive_a_power_cut_and_a_bad_disk() {
    let model = attaching(2, Budget { power_cuts: 1, bad_disks: 1, ..ONE_WRITE });
    for in_memory in [false, true] {
        assert_sound(Replication { in_memory, ..model }, &[AWAITS_ATTACHMENT, AWAITS_REPLICA_REPORTS]);
    }
}

#[test]
fn an_attachment_is_lost_if_its_entry_is_counted_or_inherited_without_it() {
    for defect in [Defect::CountsAnEntryWithoutItsAttachment, Defect::KeepsAnEntryWithoutItsAttachment] {
        let model = Replication { defect: Some(defect), ..attaching(2, Budget { deaths: 1, ..ONE_WRITE }) };
        assert_broken(model, ATTACHMENT_IS_KEPT);
    }
}

#[test]
fn dropping_an_attachment_before_its_seal_is_saved_loses_its_record_in_a_power_cut() {
    let defect = Some(Defect::DropsAnAttachmentBeforeItsSeal);
    assert_broken(Replication { defect, ..attaching(2, Budget { power_cuts: 1, ..ONE_WRITE }) }, NEVER_LOST);
}

#[test]
fn a_replicated_attachment_survives_a_death_but_must_not_count_as_saved() {
    let in_memory = |budget| Replication { in_memory: true, ..attaching(2, budget) };
    assert_sound(in_memory(Budget { deaths: 1, ..ONE_WRITE }), &[BETWEEN_MARKS, AWAITS_ATTACHMENT]);
    let defect = Some(Defect::SavesAReplicatedAttachment);
    assert_broken(Replication { defect, ..in_memory(Budget { power_cuts: 1, ..ONE_WRITE }) }, NEVER_LOST);
}
