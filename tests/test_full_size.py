"""The steps of the run at full size that need no root, on three addresses of this machine."""

import json
import secrets
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.climb.host import RACKS
from benchmarks.full_size import timeline
from benchmarks.full_size.faults import Victims

ROOT = Path(__file__).parent.parent


def test_fifty_nodes_die_with_the_leader_and_then_a_rack_and_no_host_is_struck_again():
    victims = Victims.draw(hosts=250, nodes_each=8, seed=0, leaders={3: 5})
    assert (len(victims.lose_a_node), len(victims.die), len(victims.are_cut_off)) == (50, 7, 25)
    assert len({0, *victims.lose_a_node, *victims.die, *victims.are_cut_off}) == 1 + 50 + 7 + 25
    assert victims.lose_a_node[3] == 5
    assert len({host % RACKS for host in victims.die}) == 1


@pytest.mark.timeout(600)
def test_the_hosts_take_their_steps_together_and_every_ordinary_task_is_counted(tmp_path, monkeypatch):
    network = f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(250)}"
    hosts = [f"{network}.{number}" for number in range(1, 4)]
    (tmp_path / "hosts").write_text("\n".join(hosts))
    (tmp_path / "key").touch(0o600)
    (tmp_path / "key").write_text(secrets.token_hex(32))
    monkeypatch.setenv("UPWELL_KEY_FILE", str(tmp_path / "key"))

    def take(*steps: str) -> list[int]:
        flags = f"--hosts={tmp_path / 'hosts'}", f"--out={tmp_path}", "--nodes-each=1", "--rate-s=2", "--logged-rate=20"
        command = [sys.executable, "-m", "benchmarks.full_size", *flags, *steps]
        started = [subprocess.Popen([*command, f"--me={it}", f"--dir={tmp_path / it}"], cwd=ROOT) for it in hosts]
        return [process.wait() for process in started]

    try:
        assert take("up", "logged-rate") == [0, 0, 0]
    finally:
        take("down")
    up, rate, _ = map(json.loads, (tmp_path / "steps.jsonl").read_text().splitlines())
    assert (up["whole"], rate["fleet"]["right"], rate["share_logged"]) == (True, True, 1)
    assert rate["done"]["tasks_started"]["median"] >= 20 * 2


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
    assert any(step["nodes"] >= 2000 and step.get("victims") and step["training"]["right"] for step in steps)
