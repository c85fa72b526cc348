"""Five real nodes, two of which cannot reach each other."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from chaos.testbed.sandbox import sh
from support import PATIENCE_S, until

UPWELL = Path(sys.executable).with_name("upwell")
PORT = 7000
DRIVER = """
import sys, time, upwell
from pathlib import Path
from support import on_node

@upwell.remote
def reverse(data):
    return data[::-1], upwell.get_runtime_context().get_node_id()

address, far, stop = sys.argv[1:]
upwell.init(address)
while not Path(stop).exists():
    data = str(time.time()).encode() * 100_000
    assert upwell.get(reverse.options(**on_node(far)).remote(data)) == (data[::-1], far)
    print("done", flush=True)
    time.sleep(0.1)
"""


def node_id(number):
    return f"{number + 1:08x}"


@pytest.fixture
def cluster(hosts, tmp_path, monkeypatch):
    key = tmp_path / "key"
    key.touch(0o600)
    key.write_text(os.urandom(32).hex())
    monkeypatch.setenv("UPWELL_KEY_FILE", str(key))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent.parent))
    address = ",".join(f"{host.ip}:{PORT}" for host in hosts)

    def start(number, host):
        place = ["--id", node_id(number), "--machine", host.name, "--listen", f"{host.ip}:{PORT}"]
        flags = ["--dir", tmp_path / host.name, "--key-file", key, "--cpus", 1, "--store-bytes", 128 << 20]
        join = ["--join", address] if number else []
        return subprocess.Popen(host.command(UPWELL, "node", *place, *flags, *join))

    def is_whole():
        asked = subprocess.run([UPWELL, "status", "--json", "--address", address], capture_output=True)
        shards = json.loads(asked.stdout)["shards"] if asked.returncode == 0 else []
        return sum(shard["ready"] and len(shard["backups"]) == 2 for shard in shards) == len(hosts)

    nodes = [start(number, host) for number, host in enumerate(hosts)]
    until(is_whole)
    yield
    for node in nodes:
        node.kill()
        node.wait()


@pytest.mark.usefixtures("cluster")
def test_tasks_and_large_values_go_round_a_link_that_stays_broken(hosts, tmp_path):
    near, far, stop, log = hosts[1], hosts[2], tmp_path / "stop", tmp_path / "driver.log"
    with log.open("w") as output:
        command = near.command(sys.executable, "-c", DRIVER, f"{near.ip}:{PORT}", node_id(2), stop)
        driver = subprocess.Popen(command, stdout=output, stderr=output)
    until(lambda: "done" in log.read_text())

    sh(*near.command("ip", "route", "add", "blackhole", far.ip))
    try:
        warning = f"Nodes {node_id(1)} and {node_id(2)} cannot reach each other"
        until(lambda: log.read_text().partition(warning)[2].count("done") >= 3)
        stop.touch()
        assert driver.wait(PATIENCE_S) == 0
    finally:
        driver.kill()
        sh(*near.command("ip", "route", "delete", "blackhole", far.ip))
