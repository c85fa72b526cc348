"""The comparison on separate machines, on three addresses of this one."""

import json
import secrets
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
SHAPES = ["stepped_actors", "returned_refs", "chain_100kB", "hot_buffer"]


@pytest.mark.alone
@pytest.mark.timeout(300)
def test_hosts_run_the_main_job_and_the_shapes_in_step_and_leave_nothing_behind(tmp_path, monkeypatch):
    network = f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(250)}"
    hosts = [f"{network}.{number}" for number in range(1, 4)]
    key, out = tmp_path / "key", tmp_path / "runs"
    key.touch(0o600)
    key.write_text(secrets.token_hex(32))
    monkeypatch.setenv("UPWELL_KEY_FILE", str(key))
    command = [sys.executable, "-m", "benchmarks.machines", f"--hosts={','.join(hosts)}", f"--dir={tmp_path}"]
    command += ["--cpus=2", "--modes=default", "--rounds=1", "--seconds=1", "--shape-seconds=0.1", f"--out={out}"]

    parts = [
        subprocess.Popen([*command, f"--me={host}", "--shapes", *SHAPES], cwd=ROOT, stdout=subprocess.PIPE, text=True)
        for host in hosts
    ]
    tables = parts[0].communicate()[0]

    assert [part.wait() for part in parts] == [0] * len(hosts)
    job, shapes = map(json.loads, out.read_text().splitlines())
    assert job["training"]["right"] and job["training"]["nodes"] == len(hosts)
    assert job["machines"]["round_trip"]["p50_ms"] > 0
    assert all(shapes["shapes"][name]["per_s"] > 0 and name in tables for name in SHAPES)
    assert sorted(tmp_path.iterdir()) == [key, out]
