"""Shows that the simulator can fail: plants one bug at a time in a copy of the engine, and expects a seed to catch it.

python3 crates/sim/plant_bugs.py [--seeds 0..6000] [--threads N] [NAME ...]
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CRATES = ["protocol", "store", "coordinator", "scheduler", "session", "node", "sim"]
SEEDS_PER_ROUND = 100
# A planted bug can make a node loop for ever, which is a way of being caught.
ROUND_LIMIT_S = 60

# Each bug is a file, a piece of it, and what takes that piece's place.
BUGS = {
    "overlook-a-reply-that-differs": (
        "node/src/shard/execution/divergence.rs",
        "if sealed != digest =>",
        "if false =>",
    ),
    "guess-in-silence": ("node/src/shard/execution/divergence.rs", "= (&alike, question", "= (&None::<()>, question"),
    "repeat-a-call-that-has-other-values": (
        "node/src/shard/execution/matcher.rs",
        ".filter(|_| !index.unordered.contains(&stack))?",
        ".filter(|_| false)?",
    ),
    "run-an-unsaved-call-with-no-history": (
        "node/src/shard/execution/actor/mod.rs",
        "!shard_log.has_reached(Mark::Replicated, basis)",
        "false",
    ),
    "splice-two-runs-of-a-stream": ("store/src/tables/streams.rs", "=> yielded.digest != so_far.digest", "=> false"),
    "cut-turns-that-follow-a-checkpoint": ("store/src/tables/background.rs", "(..covered.turns)", "(..)"),
    "replay-overlapping-calls-in-any-order": (
        "node/src/shard/execution/actor/restoring.rs",
        "|background| &background.turns)",
        "|background| &background.turns[..0])",
    ),
    "cut-what-follows-a-savepoint": (
        "store/src/tables/work_item.rs",
        "history.drain(..covered.history)",
        "history.drain(..)",
    ),
    "free-what-follows-a-savepoint": ("store/src/tables/savepoints.rs", "(..covered.held,", "(..,"),
    "forget-the-void-call-s-holds": ("store/src/tables/cancel.rs", "objects.release_all(spec.holds());", ""),
    "leave-luggage-unclaimed": ("store/src/tables/delivery.rs", "tables.ref_batch.claim(from, &mut work_item);", ""),
    "forget-the-holds-that-were-put-off": ("store/src/tables/objects.rs", "self.put_off.extend(ids);", ""),
    "confirm-before-saving": (
        "node/src/shard/log/shard_log.rs",
        "reached.of(mark) >= lsn.max(self.inherited)",
        "lsn <= self.appended",
    ),
    "show-an-unsaved-result": (
        "node/src/shard/log/visibility.rs",
        "Visibility::Nondeterministic => marks.copied",
        "Visibility::Nondeterministic => Lsn(0)",
    ),
    "post-an-unsaved-letter": (
        "node/src/shard/mod.rs",
        "shard_log.defer(Mark::Saved, lsn, Deferred::Post(to, count))",
        "shard_log.defer(Mark::Saved, Lsn(0), Deferred::Post(to, count))",
    ),
    "read-advance-mail-without-witnesses": (
        "node/src/follower_acks.rs",
        "if advance.condition.witnesses.is_empty() {",
        "if true {",
    ),
    "forward-an-unsaved-value": ("node/src/shard/log/forwarding.rs", "&& is_final", ""),
    "attest-to-what-is-not-durable": ("store/src/copies/follower.rs", "|(at, _)| *at <= progress.durable", "|_| true"),
    "acknowledge-an-unsaved-letter": (
        "node/src/shard/log/messenger.rs",
        "shard_log.defer(Mark::Saved, shard_log.appended(), Deferred::Acknowledge",
        "shard_log.defer(Mark::Saved, Default::default(), Deferred::Acknowledge",
    ),
    "reserve-what-is-taken": (
        "scheduler/src/local/mod.rs",
        "!self.has_room_for_group(group, &all)\n            ||",
        "",
    ),
    "open-a-bundle-twice": (
        "node/src/shard/placement/bundle_slots.rs",
        "=> local.open(bundle_slots(group, &due)),",
        "=> local.open(bundle_slots(group, &due).chain(bundle_slots(group, &due))),",
    ),
    "forget-a-dead-nodes-bundles": ("store/src/tables/transitions.rs", "groups::lapse(d);", ""),
    "end-actors-while-their-program-runs": (
        "node/src/shard/sessions/termination_check.rs",
        "if tally.all_long_quiet {",
        "if true {",
    ),
    "take-a-letter-twice": ("node/src/shard/log/messenger.rs", ".skip((received - first) as usize)", ""),
    "count-unsynced-writes-as-durable": (
        "store/src/copies/copy.rs",
        "self.whole(self.segment_writer.durable(), ",
        "self.whole(self.log.tip(), ",
    ),
    "save-on-one-copy": ("store/src/copies/primary/mod.rs", "!self.config.backups.is_empty()", "true"),
    "skip-the-fence": (
        "store/src/copies/copy.rs",
        "Role::Follower(follower) if follows.is_some() && follower.epoch() == config.epoch => {",
        "Role::Follower(follower) if !leads && follower.epoch() <= config.epoch && config.primary.is_some() => {",
    ),
    "promote-an-unproven-copy": (
        "coordinator/src/plan/shards.rs",
        "if config.primary.is_none() {",
        "if config.primary.is_none() { config.backups.splice(..0, config.learners.drain(..));",
    ),
    "take-the-first-disk-to-return": (
        "coordinator/src/plan/shards.rs",
        "|_| all_offered ||",
        "|_| true ||",
    ),
    "name-a-blob-before-copying-it": (
        "node/src/shard/upkeep/blob_replicator.rs",
        "|| self.attach(cx, shard_log, blob))",
        "| true)",
    ),
    "report-an-entry-without-its-attachment": (
        "store/src/copies/copy.rs",
        "written.min(self.log.whole_tip(presence))",
        "written",
    ),
    "drop-an-attachment-before-its-seal": (
        "store/src/copies/primary/mod.rs",
        "if self.blobs.attachments.mark(blob, true) {",
        "if self.blobs.attachments.mark(blob, true) && false {",
    ),
    "trust-a-rebuilt-blob": ("node/src/shard/upkeep/blob_replicator.rs", " if digest == blob.digest =>", " =>"),
    "forget-the-history": ("node/src/shard/execution/matcher.rs", "end: history.len(),", "end: 0,"),
    "answer-another-question": (
        "node/src/shard/execution/matcher.rs",
        "(event.input_stream, event.question) == (input_stream, question)",
        "event.input_stream == input_stream",
    ),
    "let-calls-overtake": ("store/src/tables/actor.rs", "if turn > *due {", "if false {"),
    "drop-the-barrier": ("store/src/tables/submissions.rs", ".chain(barrier));", ".chain(barrier.filter(|_| false)));"),
    "free-a-gone-drivers-refs": ("store/src/tables/leases.rs", "lease.driver && !id.is_actor()", "false"),
    "never-end-a-segment": ("store/src/copies/disk/wal.rs", "size >= self.limits.segment_bytes", "false"),
    "preview-an-unsaved-result": ("node/src/shard/sessions/reads.rs", "at <= lsn || shard_log.is_saved(at)", "true"),
    "show-a-reply-unsaved": ("store/src/tables/progress.rs", "!is_actor && step.history", "step.history"),
    "cancel-a-link-that-was-read": ("store/src/tables/chains.rs", "is_unsure_link = true", "is_unsure_link = false"),
    "show-a-shared-child-unsaved": ("node/src/shard/log/private.rs", "self.0.get(&task) == Some(&Unread)", "false"),
    "cut-the-log-past-a-snapshot": (
        "node/src/shard/log/snapshots.rs",
        "shard, Some(at), tables",
        "shard, None, tables",
    ),
    "never-delete-a-blob": ("node/src/shard/upkeep/blob_replicator.rs", "cx.copies.drop_blob(cx.now, blob);", ""),
    "delete-a-blob-before-that-is-saved": (
        "node/src/shard/upkeep/blob_replicator.rs",
        "shard_log.defer(Mark::Saved, needed_until, Deferred::DropBlob",
        "shard_log.defer(Mark::Saved, Default::default(), Deferred::DropBlob",
    ),
    "never-delete-a-segment": (
        "store/src/copies/disk/wal.rs",
        "events.extend((self.oldest..first_kept).map(remove));",
        "",
    ),
    "delete-a-segment-in-use": ("store/src/copies/disk/wal.rs", "needed.unwrap_or(self.attested).min", "self.end.min"),
    "keep-a-dead-actor": ("store/src/tables/actor_messages.rs", "d.tables.work_items.remove(&actor.task);", ""),
    "keep-old-checkpoints": (
        "store/src/tables/work_item.rs",
        "checkpoint, state).iter().flat_map(Value::holds)",
        "checkpoint, state).iter().flat_map(Value::holds).take(0)",
    ),
    "remember-a-freed-name": ("store/src/tables/names.rs", "listing.told.insert(shard);", ""),
    "never-give-holds-back": ("node/src/shard/log/sweeper.rs", "if tables.objects().owes() {", "if false {"),
    "end-a-batch-before-its-save": ("session/src/submission.rs", "self.owed = Some(made);", ""),
    "ignore-the-id-in-the-history": (
        "session/src/submission.rs",
        "Made { id, needs_save: false,",
        "Made { needs_save: false,",
    ),
    "repeat-all-but-one-request": (
        "session/src/requests.rs",
        "kept.request.number > applied",
        "kept.request.number > applied + 1",
    ),
    "forget-open-reads-on-reconnecting": ("session/src/requests.rs", "self.questions.insert(number, question);", ""),
    "leave-the-first-error-unrecorded": ("session/src/read.rs", "Ok(Some(all)) if !must_record(&all)", "Ok(Some(all))"),
    "finish-before-the-turns": ("session/src/session.rs", "if self.has_unsent_turns() {", "if false {"),
    "drop-the-rest-of-a-bundle": ("session/src/worker.rs", "self.queue(Some(current), Op::Decline);", ""),
}
# These can show only with `memory` durability, so they are looked for with `--memory`.
MEMORY_BUGS = {
    "show-a-driver-what-is-only-mirrored": (
        "node/src/shard/log/visibility.rs",
        "if self == Visibility::Driver {",
        "if false {",
    ),
    "post-a-letter-that-is-only-mirrored": (
        "node/src/shard/mod.rs",
        "shard_log.defer(Mark::Saved, lsn, Deferred::Post(to, count))",
        "shard_log.defer(Mark::Replicated, lsn, Deferred::Post(to, count))",
    ),
    "tell-a-driver-that-the-mirrored-is-saved": (
        "node/src/shard/sessions/requests/mod.rs",
        "lsn, confirmation(Mark::Replicated))",
        "lsn, confirmation(Mark::Saved))",
    ),
    "forget-what-is-only-mirrored": (
        "session/src/replies.rs",
        "self.requests.handle_replicated(number)",
        "self.requests.handle_saved(number)",
    ),
    "save-an-attachment-that-is-only-mirrored": (
        "store/src/copies/copy.rs",
        "Presence::Durable",
        "Presence::Replicated",
    ),
    "mirror-in-the-process": ("store/src/copies/disk/wal.rs", "(DiskOp::Write {", "(DiskOp::Append {"),
}
# These can show only in programs that run ahead of the log.
AHEAD_BUGS = {
    "show-a-driver-what-ran-ahead": (
        "node/src/shard/log/visibility.rs",
        "        match self {\n            Visibility::Ahead(own)",
        "match self { Visibility::Driver if marks.program.is_some() => Lsn(0), Visibility::Ahead(own)",
    ),
    "show-another-program-what-ran-ahead": (
        "node/src/shard/log/visibility.rs",
        "marks.program == Some(own)",
        "marks.program.is_some()",
    ),
    "call-another-program-unsaved": ("node/src/shard/execution/actor/mod.rs", "(is_from_ahead && ", "(false && "),
    "close-an-entry-without-its-provisional-blobs": (
        "node/src/shard/log/provisional.rs",
        "shard, blobs.into_keys());",
        "shard, blobs.into_keys().take(0));",
    ),
    "drop-what-a-driver-sends-again": (
        "node/src/shard/sessions/requests/mod.rs",
        "let is_repeat = driver && is_repeat(self.shard_log.tables(), caller, &request);",
        "let is_repeat = driver && (is_repeat(self.shard_log.tables(), caller, &request)"
        " || caller.epoch != self.shard_log.snapshots.epoch"
        " && matches!(&request.op, Op::Submit { spec, .. } if spec.runs_ahead));",
    ),
}
# These can show only where workers run ahead behind their gates.
GATE_BUGS = {
    "say-nothing-of-what-is-unsaved": ("node/src/shard/log/shard_log.rs", "cx.reply(worker, Reply::Unsaved);", ""),
    "forget-an-unawaited-submission": ("session/src/submission.rs", "self.note_ahead_to(number);", ""),
    "tell-an-exposed-worker-at-once": ("session/src/lead.rs", "self.lead.withholds_until = self.lead.ahead;", ""),
    "submit-ahead-of-a-cut": ("session/src/lead.rs", "self.may_lead() && !self.is_gated()", "self.may_lead()"),
    "take-an-older-engine-for-this-one": (
        "node/src/shard/sessions/requests/checkpoints.rs",
        "self.executor.workers.set_older_engine(id.session, true);",
        "",
    ),
    "believe-any-hint": ("node/src/shard/sessions/hints.rs", " && Digest::of(bytes) == digest", ""),
    "show-a-hint-at-once": ("session/src/hints.rs", "self.note_ahead_to(number);", ""),
    "hint-to-an-exposed-worker": ("session/src/hints.rs", " && self.runs_behind_gate()", ""),
    "call-a-worker-with-no-gate-unsaved": (
        "node/src/shard/execution/actor/mod.rs",
        "if has_no_gate && ",
        "if false && ",
    ),
}
DISK_BUGS = {
    "break-a-result-whose-rerun-fails": (
        "node/src/shard/upkeep/blob_replicator.rs",
        "(Failure::Diverged { .. } | Failure::Expired)",
        "(Failure::Diverged { .. } | Failure::Expired | Failure::WorkerCrashed { .. })",
    ),
    "forget-the-first-copy-to-die": (
        "coordinator/src/plan/shards.rs",
        "let could_save = proceeds && ",
        "let could_save = ",
    ),
    "copy-what-has-been-dropped": (
        "node/src/shard/upkeep/blob_replicator.rs",
        "if blob.owner() == shard_log.shard && self.is_unused(shard_log, blob) {",
        "if false {",
    ),
    "place-copies-with-no-regard-to-room": (
        "coordinator/src/plan/capacity.rs",
        "self.reports.insert(from, usage);",
        "",
    ),
    "keep-third-copies-in-the-way-of-second-ones": (
        "coordinator/src/plan/capacity.rs",
        "config.backups.len() > 1 && config.backups.contains(&peer)",
        "false",
    ),
}
FLAGS = {name: ["--memory"] for name in MEMORY_BUGS} | {name: ["--run-ahead"] for name in AHEAD_BUGS}
FLAGS["take-the-first-disk-to-return"] = ["--outage"]  # It needs an old disk to come back first.
FLAGS |= {name: ["--tight-disks"] for name in DISK_BUGS}
FLAGS |= {name: ["--gates"] for name in GATE_BUGS}
BUGS |= DISK_BUGS | MEMORY_BUGS | AHEAD_BUGS | GATE_BUGS


def copy_workspace(to: Path) -> None:
    shutil.copy(ROOT / "Cargo.lock", to)
    manifest = (ROOT / "Cargo.toml").read_text()
    (to / "Cargo.toml").write_text(re.sub(r"(?m)^members = .*", 'members = ["crates/*"]', manifest))
    for crate in CRATES:
        shutil.copytree(ROOT / "crates" / crate, to / "crates" / crate)


def first_failure(workspace: Path, seeds: range, threads: int, *flags: str) -> str | None:
    quick = {"CARGO_PROFILE_RELEASE_LTO": "off", "CARGO_PROFILE_RELEASE_INCREMENTAL": "true"}
    env = os.environ | quick | {"CARGO_TARGET_DIR": str(workspace / "target"), "RUSTFLAGS": "--cap-lints allow"}
    build = ["cargo", "build", "--quiet", "--release", "--jobs", str(threads), "--package", "upwell-sim"]
    subprocess.run(build, cwd=workspace, env=env, check=True)
    for start in seeds[::SEEDS_PER_ROUND]:
        some = f"{start}..{min(start + SEEDS_PER_ROUND, seeds.stop)}"
        command = [workspace / "target/release/upwell-sim", "--seeds", some, "--threads", str(threads), *flags]
        try:
            run = subprocess.run(command, capture_output=True, text=True, check=False, timeout=ROUND_LIMIT_S)
        except subprocess.TimeoutExpired:
            return f"one of seeds {some} never ends"
        if failures := re.findall(r"^seed \d+: broken: .*", run.stdout, re.MULTILINE):
            return f"{len(failures)} of seeds {some}, first {failures[0]:.100}"
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS))
    parser.add_argument("--seeds", default="0..6000")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    options = parser.parse_args()
    seeds = range(*map(int, options.seeds.split("..")))
    missed = 0
    with tempfile.TemporaryDirectory() as folder:
        workspace = Path(folder)
        copy_workspace(workspace)
        if failure := first_failure(workspace, seeds, options.threads):
            sys.exit(f"the engine fails with no bug planted: {failure}")
        for name in options.names:
            file, good, bad = BUGS[name]
            path = workspace / "crates" / file
            text = path.read_text()
            if text.count(good) != 1:
                sys.exit(f"{name}: {file} has changed, and no longer says {good!r} exactly once")
            path.write_text(text.replace(good, bad))
            failure = first_failure(workspace, seeds, options.threads, *FLAGS.get(name, []))
            path.write_text(text)
            missed += failure is None
            print(f"{name}: {failure or 'MISSED'}", flush=True)
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main())
