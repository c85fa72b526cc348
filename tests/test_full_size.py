"""The steps on many machines that need no root, on a few addresses of this one."""

import json
import secrets
import signal
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from benchmarks.full_size import samples, timeline, witness
from benchmarks.full_size.barrier import Barrier
from benchmarks.full_size.faults import Victims
from benchmarks.full_size.host import RACKS, Host
from benchmarks.training.trace import Kind, call_id

ROOT = Path(__file__).parent.parent
SHAPES = ["stepped_actors", "returned_refs", "chain_100kB", "hot_buffer"]


def addresses(count: int) -> list[str]:
    network = f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(250)}"
    return [f"{network}.{number}" for number in range(1, count + 1)]


class Hosts:
    def __init__(self, folder: Path, count: int):
        self._folder, self._names = folder, addresses(count)
        (folder / "hosts").write_text("\n".join(self._names))

    def __getitem__(self, index: int) -> Host:
        return Host("upwell", self._names, index, self._folder / self._names[index], nodes_each=1)

    def take(self, *words: str) -> str:
        """Returns what the first has printed."""
        flags = f"--hosts={self._folder / 'hosts'}", f"--out={self._folder}", "--nodes-each=1"
        command = [sys.executable, "-m", "benchmarks.full_size", *flags, *words]
        started = [
            subprocess.Popen([*command, f"--me={it}", f"--dir={self._folder / it}"], cwd=ROOT, stdout=subprocess.PIPE)
            for it in self._names
        ]
        outputs = [process.communicate()[0] for process in started]
        assert [process.returncode for process in started] == [0] * len(started)
        return outputs[0].decode()

    def reports(self) -> list[dict]:
        return [json.loads(line) for line in (self._folder / "steps.jsonl").read_text().splitlines()]


@pytest.fixture
def hosts(request, tmp_path, monkeypatch):
    (tmp_path / "key").touch(0o600)
    (tmp_path / "key").write_text(secrets.token_hex(32))
    monkeypatch.setenv("UPWELL_KEY_FILE", str(tmp_path / "key"))
    yield (hosts := Hosts(tmp_path, getattr(request, "param", 3)))
    hosts.take("down")


def test_fifty_nodes_die_with_the_leader_and_then_a_rack_and_no_host_is_struck_again():
    victims = Victims.draw(hosts=250, nodes_each=8, seed=0, leaders={3: 5})
    assert (len(victims.lose_a_node), len(victims.die), len(victims.are_cut_off)) == (50, 7, 25)
    assert len({0, *victims.lose_a_node, *victims.die, *victims.are_cut_off}) == 1 + 50 + 7 + 25
    assert victims.lose_a_node[3] == 5
    assert len({host % RACKS for host in victims.die}) == 1


@pytest.mark.timeout(600)
def test_the_hosts_take_their_steps_together_and_every_ordinary_task_is_counted(hosts):
    hosts.take("up", "logged-rate", "--rate-s=2", "--logged-rate=20")
    up, rate = hosts.reports()
    assert (up["whole"], rate["fleet"]["right"], rate["share_logged"]) == (True, True, 1)
    assert rate["done"]["tasks_started"]["median"] >= 20 * 2


@pytest.mark.alone
@pytest.mark.timeout(600)
@pytest.mark.parametrize("hosts", [4], indirect=True)
def test_the_main_job_and_a_witness_outlive_a_frozen_host(hosts):
    hosts.take("up")
    assert hosts.reports()[0]["whole"]
    start_s = time.time() + 8
    testimony = witness.start(hosts[3].own_address, start_s, 6)
    flags = f"--address={hosts[0].address}", f"--start-at={start_s}", "--seconds=6", "--simulators=4", "--fault=true"
    command = [sys.executable, "-m", "benchmarks.training", "--json", "--declared", *flags]
    with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE) as job:
        hosts[3].signal_all(signal.SIGSTOP, start_s + 3)
        report = json.loads(job.communicate()[0].splitlines()[-1])
    assert report["right"] and report["fault"]["surviving_share"] == 0.75
    assert testimony()["right"]


@pytest.mark.alone
@pytest.mark.timeout(300)
def test_a_comparison_runs_the_main_job_and_the_shapes_and_leaves_nothing_behind(hosts):
    flags = "--cpus=2", "--modes=default", "--rounds=1", "--seconds=1", "--shape-seconds=0.1"
    tables = hosts.take("compare", *flags, "--shapes", *SHAPES)
    job, shapes = hosts.reports()[0]["runs"]
    assert job["training"]["right"] and job["training"]["nodes"] == 3
    assert job["machines"]["round_trip"]["p50_ms"] > 0
    assert all(shapes["shapes"][name]["per_s"] > 0 and name in tables for name in SHAPES)
    assert not any(path for index in range(3) for path in hosts[index].dir.iterdir())


@pytest.mark.parametrize("failing", [0, 1])
def test_a_host_that_fails_in_one_step_takes_the_next_with_the_others(failing):
    names = addresses(3)

    def take_part(index: int) -> tuple[list, dict, list]:
        barrier, first = Barrier(names, index, b"key"), []
        with barrier.step() as errors:
            barrier.gather()
            if index == failing:
                raise ValueError("planted")
            first = barrier.gather(index)
        with barrier.step():
            return first, errors, barrier.gather(index)

    with ThreadPoolExecutor(3) as pool:
        first, errors, second = list(pool.map(take_part, range(3)))[2]
    assert (first, second) == ([0, 2] if failing else [], [0, 1, 2])
    assert list(errors) == [failing] and "ValueError: planted" in errors[failing]


def test_the_others_go_on_without_a_host_that_is_lost():
    names = addresses(3)

    def take_part(index: int) -> tuple[list, dict] | None:
        barrier = Barrier(names, index, b"key")
        if index == 1:
            return None
        with barrier.step() as errors:
            values = barrier.gather(index)
        return values, errors

    with ThreadPoolExecutor(3) as pool:
        first, _, last = pool.map(take_part, range(3))
    assert first == last == ([0, 2], {1: "the host is lost"})


def test_a_trace_that_has_lost_a_byte_is_reported_with_the_place(tmp_path):
    records = [struct.pack("<QdffII", call_id(Kind.REWARD, 7, 1, n), 300 + n / 7, 1, 0.5, 9, 0) for n in range(20)]
    path, check = tmp_path / "samples", samples.Check(simulators=8)
    path.write_bytes(b"".join(records[:10]) + records[10][:5])
    check.go_on(path)
    assert (check.records, check.damage) == (10, {})
    path.write_bytes(b"".join(records[:12]) + b"".join(records[12:])[1:])
    check.go_on(path)
    assert check.damage[path]["position"] == 12 * 32


def test_the_logs_lines_are_summed_up_from_each_fault(tmp_path):
    def restored(second: int, took_ms: int) -> str:
        return f"1970-01-01T00:00:{second:02}.500000Z  INFO an actor is restored id=a replayed=3 took_ms={took_ms}\n"

    (tmp_path / "log").write_text(restored(5, 1) + restored(11, 900) + "other\n" + restored(13, 100) + restored(31, 7))
    first, second = timeline.sum_up(timeline.read([tmp_path / "log"], since_s=10), [10, 30])
    assert first == {"an actor is restored": {"lines": 2, "after_s": [1.5, 2.5, 3.5], "took_ms": [100, 500, 900]}}
    assert second["an actor is restored"]["lines"] == 1


def test_a_run_on_2000_nodes_is_on_record_with_every_answer_right():
    reports = (ROOT / "benchmarks/results/full_size").glob("*.jsonl")
    steps = [json.loads(line) for report in reports for line in report.read_text().splitlines()]
    assert any(
        step["nodes"] >= 2000 and step.get("victims") and (step.get("training") or {}).get("right") for step in steps
    )
