"""Small forms of what a long run depends on. They assert counts; journal/long-runs.md has the times."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import upwell
from benchmarks.endurance import actors
from support import PATIENCE_S, attempt, on_node, run_script


def measure(what, **flags):
    arguments = [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}") for name, value in flags.items()
    ]
    command = [sys.executable, "-m", "benchmarks.endurance", what, "--json", *arguments]
    done = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout)


@pytest.mark.parametrize(("checkpoints", "calls"), [(True, 150_000), (False, 30_000)])
def test_an_old_actor_replays_all_of_its_calls_only_if_it_has_no_checkpoint(checkpoints, calls):
    revival = actors.revive(calls, checkpoints=checkpoints)
    assert revival["right"]
    assert (revival["most_replayed"] == calls) == (not checkpoints)


def test_a_checkpoint_does_not_wait_behind_a_long_queue_of_slow_calls(disconnected, tmp_path):
    saved_again = tmp_path / "saved again"

    @upwell.remote(checkpoint="pickle")
    class Plodder:
        def __getstate__(self):
            if attempt(tmp_path / "saves") > 1:  # the constructor's is the first
                saved_again.touch()
            return vars(self)

        def __setstate__(self, state):
            vars(self).update(state)

        def step(self):
            is_slow = not saved_again.exists()
            time.sleep(0.1 * is_slow)
            return is_slow

    upwell.init(num_cpus=1)
    plodder = Plodder.remote()
    assert 0 < sum(upwell.get([plodder.step.remote() for _ in range(200)])) < 40


@pytest.mark.parametrize("waits", [range(0), range(99_990, 100_010)])
def test_a_task_with_a_long_history_is_named_once(waits):
    done = run_script(f"""
        import upwell

        @upwell.remote
        def endless():
            for number in range(210_000):
                if number in {waits}:
                    upwell.wait([ref], timeout=0)
                else:
                    ref = upwell.put(number)

        upwell.init(num_cpus=1)
        upwell.get(endless.remote())
    """)
    assert done.stderr.count("endless has made 100000 calls") == 1


def test_a_task_that_dies_with_a_long_history_finds_all_that_it_had_made(own_cluster, tmp_path):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    victim = own_cluster.other_node()

    @upwell.remote(**on_node(victim["id"], soft=True))
    def hoarder():
        with upwell.batch():
            refs = [upwell.put(number) for number in range(12_000)]
        if attempt(tmp_path / "hoarded") == 1:
            os.kill(victim["pid"], signal.SIGKILL)
            time.sleep(PATIENCE_S)
        return upwell.get(refs)

    assert upwell.get(hoarder.remote()) == list(range(12_000))


def test_a_queue_too_long_to_replay_on_the_loop_outlives_its_node():
    assert measure("queue", tasks=100_000, settle_s=0, kill=True)["right"]


def test_three_times_the_store_spills_and_comes_back_right():
    result = measure("spill", store_mb=32, object_mb=1, settle_s=0)
    assert result["right"]
    assert result["full"]["fullest_store_mb"] <= 32


def test_the_main_job_stays_right_through_repeated_kills_and_restarts():
    result = measure("hour", minutes=0.2, kill_every_s=4, simulators=3)
    assert result["right"]
    assert len(result["levels"]) == 3
