"""The steps of the climb, on four addresses of this machine."""

import json
import secrets
import subprocess
import sys
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
pytestmark = [pytest.mark.alone, pytest.mark.timeout(600)]


@pytest.fixture
def climb(tmp_path, monkeypatch):
    network = f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(250)}"
    hosts = [f"{network}.{number}" for number in range(1, 5)]
    (tmp_path / "hosts").write_text("\n".join(hosts))
    (tmp_path / "key").touch(0o600)
    (tmp_path / "key").write_text(secrets.token_hex(32))
    monkeypatch.setenv("UPWELL_KEY_FILE", str(tmp_path / "key"))

    def step(host: int, *words) -> subprocess.Popen:
        place = [f"--hosts={tmp_path / 'hosts'}", f"--me={hosts[host]}", f"--dir={tmp_path / str(host)}"]
        command = [sys.executable, "-m", "benchmarks.climb", *place, "--nodes-each=1", *map(str, words)]
        return subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)

    assert [step(host, "up").wait() for host in range(len(hosts))] == [0] * len(hosts)
    yield step
    for host in range(len(hosts)):
        step(host, "down").wait()


def test_the_main_job_and_a_witness_outlive_a_frozen_host(climb, tmp_path):
    assert climb(0, "await").wait() == 0
    start_s, out = time.time() + 8, tmp_path / "deaths.json"
    timetable = ["--start-at", start_s, "--seconds", 6]
    freezing, witness = climb(3, "freeze", "--at", start_s + 3), climb(3, "witness", *timetable)
    assert climb(0, "run", "fault", "--declared", *timetable, "--out", out, "--flag=--simulators=4").wait() == 0
    assert json.loads(out.read_text())["training"]["fault"]["surviving_share"] == 0.75
    assert freezing.wait() == 0 and json.loads(witness.communicate()[0])["right"]
