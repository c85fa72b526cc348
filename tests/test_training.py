"""The main job: its answers on a real cluster, its checker and its arithmetic."""

import copy
import json
import os
import pickle
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from benchmarks.training import figures, trace
from benchmarks.training.check import check
from benchmarks.training.record import Window
from benchmarks.training.section import reserved_cpus
from benchmarks.training.trace import Kind, call_id
from upwell._worker.checkpoint.image.output_snapshots import THREAD_NAME

ROOT = Path(__file__).parent.parent
# Longer than the job's own patience, so that a stuck run fails with the job's account of what it waited for.
pytestmark = pytest.mark.timeout(600)


def train(*flags):
    shape = ["--nodes=4", "--cpus=2", "--simulators=4", "--seconds=4", "--json"]
    command = [sys.executable, "-m", "benchmarks.training", *shape, *map(str, flags)]
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)
    assert done.stdout, "the job ended without a report"
    result = json.loads(done.stdout.splitlines()[-1])
    assert result["problems"] == [] and result["right"] and done.returncode == 0
    return result


@pytest.fixture(params=[[], ["--declared"]], ids=["undeclared", "declared"])
def declaration(request):
    return request.param


def test_answers_are_right_and_every_call_is_timed_without_a_fault(declaration):
    result = train(*declaration)
    assert result["fault"] is None
    assert 0 < result["utilisation"] <= 1
    assert result["task_overhead"]["mean_ms"] is not None and result["actor_overhead"]["mean_ms"] is not None
    assert result["tasks_placed_locally"] is not None


def test_answers_are_right_through_a_death_that_comes_after_several_checkpoints():
    assert train("--seconds=20", "--kill=any")["fault"]


def test_no_task_or_actor_of_the_job_takes_an_output_snapshot(monkeypatch, tmp_path):
    def threads_of_job():
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if f"TRAINING_MARK={tmp_path}".encode() in (process / "environ").read_bytes():
                    yield from ((process.name, it.read_text().strip()) for it in process.glob("task/*/comm"))

    monkeypatch.setenv("TRAINING_MARK", str(tmp_path))
    seen = set()
    with ThreadPoolExecutor() as pool:
        job = pool.submit(train, "--kill=other")
        while not job.done():
            seen.update(threads_of_job())
            time.sleep(0.2)
        job.result()
    assert len({pid for pid, _ in seen} - {str(os.getpid())}) > 10, "its workers were not found"
    assert THREAD_NAME not in {name for _, name in seen}


# A quiet, fast machine comes close now and then.
@pytest.mark.alone
@pytest.mark.xfail(reason="P5 is a known issue", raises=AssertionError, strict=False)
def test_scheduling_adds_under_five_milliseconds_at_full_load():
    command = [sys.executable, "-m", "benchmarks.training", "--seconds=8", "--json"]
    result = json.loads(subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True).stdout.splitlines()[-1])
    assert max(result[kind]["p99_ms"] for kind in ("task_overhead", "actor_overhead")) < 5


@pytest.mark.parametrize("victim", ["leader", "driver", "other"])
def test_answers_are_right_when_a_node_is_killed(victim, declaration):
    assert train("--kill", victim, *declaration)["fault"]["surviving_share"] == 0.75


def test_sections_share_one_learner_and_outlive_a_node(declaration):
    result = train("--section-nodes=1", "--kill=other", *declaration)
    assert result["sections"] == 4 and result["fault"]["surviving_share"] == 0.75


@pytest.fixture(scope="module")
def real_record(tmp_path_factory):
    file = tmp_path_factory.mktemp("training") / "record"
    train("--record", file)
    return pickle.loads(file.read_bytes())


def alter(record, **changes):
    episode = record.episodes[0][1]
    record.episodes[0][1] = episode._replace(**{name: how(getattr(episode, name)) for name, how in changes.items()})


def flip(value):
    return value ^ 1


def swap_two_callers_turns(record):
    (first, *_), (second, *_) = record.episodes[:2]
    for index, episode, other in (0, first, second), (1, second, first):
        receipt = episode.offer.receipt._replace(turn=other.offer.receipt.turn)
        record.episodes[index][0] = episode._replace(offer=episode.offer._replace(receipt=receipt))


def change_final_state(record, actors):
    getattr(record.final, actors)[0] ^= 1


CORRUPTIONS = {
    "a wrong observation": lambda record: alter(record, observations_digest=flip),
    "a wrong reward": lambda record: alter(record, rewards_digest=flip),
    "a damaged fragment": lambda record: alter(record, fragment_checksum=flip),
    "a draw that two readers saw differently": lambda record: alter(record, draw=flip),
    "a shuffle that two readers saw differently": lambda record: alter(record, shuffle=flip),
    "other weights than were handed over": lambda record: alter(record, weights_version=flip),
    "a doubled deposit": lambda record: alter(record, deposit=lambda receipt: receipt._replace(turn=receipt.turn + 1)),
    "a dropped episode": lambda record: record.episodes[0].pop(0),
    "a dropped last episode": lambda record: record.episodes[0].pop(),
    "a doubled episode": lambda record: record.episodes[0].insert(0, record.episodes[0][0]),
    "a dropped update": lambda record: record.updates.pop(0),
    "reordered updates": lambda record: record.updates.reverse(),
    "reordered callers": swap_two_callers_turns,
    "a wrong sample": lambda record: record.updates[0].checksums.__setitem__(0, 0),
    "a simulator's wrong final state": lambda record: change_final_state(record, "simulators"),
    "a shard's wrong final state": lambda record: change_final_state(record, "shards"),
    "the learner's wrong final state": lambda record: setattr(record, "final", record.final._replace(learner=0)),
}


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_the_checker_catches(corruption, real_record):
    record = copy.deepcopy(real_record)
    assert check(record).problems == []
    CORRUPTIONS[corruption](record)
    assert check(record).problems


def test_episodes_from_the_first_wrong_one_on_are_not_useful(real_record):
    record = copy.deepcopy(real_record)
    alter(record, observations_digest=flip)
    assert check(record).right_episodes == [1, *map(len, record.episodes[1:])]


def steps(*rows):
    """Samples of 10 ms steps, from (simulator, episode, step, when it returned, overhead)."""
    return np.array([(call_id(Kind.STEP, *call), at_s, ms, 10, 0, 0) for *call, at_s, ms in rows], trace.SAMPLE)


def test_a_replayed_call_counts_once_as_it_first_went():
    calls = figures.first_attempts(steps((0, 0, 0, 9.0, -9.9), (0, 0, 1, 2.0, 0.5), (0, 0, 0, 1.0, 0.25)))
    assert list(calls["overhead_ms"]) == [0.25, 0.5]


def test_the_gap_between_episodes_is_overhead():
    calls = figures.count_handovers(steps((0, 0, 29, 1.0, 1), (0, 1, 0, 1.014, 1), (1, 2, 0, 5.0, 1)))
    assert list(calls["overhead_ms"]) == pytest.approx([1, 4, 1])


def test_an_unfinished_call_counts_as_infinite():
    summary = figures.summary(np.ones(999), unfinished=1)
    assert (summary["p99_ms"], summary["p999_ms"], summary["mean_ms"]) == (1, None, None)


def test_work_lost_is_what_the_survivors_failed_to_do():
    # One of two simulators is killed at 10 s, and the other stalls. From 12 s both run again.
    useful = steps(*((s, 0, step, 12 + step / 100, 0) for s in (0, 1) for step in range(800)))
    window = Window(0, 20, fault_s=10, surviving_share=0.5)
    lost = figures.fault_figures([figures.aftermath(useful, window, simulators=2)], window, busy_cores_before=2)
    assert lost["work_lost_s"] == pytest.approx(2, abs=figures.WORK_LOST_STEP_S)
    assert lost["longest_stall_s"] == pytest.approx(2)


def test_bystanders_are_the_calls_just_after_a_fault_of_simulators_that_stayed_on_spared_nodes():
    calls = steps((0, 0, 0, 9.0, 1), (0, 0, 1, 10.1, 2), (0, 0, 2, 15.0, 3), (1, 0, 0, 9.0, 4), (1, 0, 1, 11.0, 5))
    calls["node"] = [trace.node_code(node) for node in "aaaba"]
    window = Window(0, 20, fault_s=10, surviving_share=0.5)
    assert list(figures.bystanders(calls, calls[:0], window, spared={"a"})["overhead_ms"]) == [2]


def test_simulators_leave_a_cpu_for_tasks_even_after_a_node_is_lost():
    nodes = dict.fromkeys("abcd", 8.0)
    assert reserved_cpus(12, nodes) == 1
    assert 6 < 8 * reserved_cpus(24, nodes) <= 7
