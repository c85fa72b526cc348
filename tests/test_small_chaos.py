"""The clients and the checker of `make chaos`, through a kill and a pause. Those two faults need no root."""

import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from chaos import record
from recovery.testbed import Testbed
from support import until

ROOT = Path(__file__).parent.parent
LOAD_S = 40
# Long enough for the others to declare the node dead.
PAUSE_S = 8
CLIENTS = ["c1", "c2"]

pytestmark = [pytest.mark.alone, pytest.mark.timeout(400)]


def chaos(verb, records, *flags):
    return [sys.executable, "-m", "chaos", verb, "--records", records, *map(str, flags)]


def await_answers(records, since):
    """Until each client has had all that it had asked for by then."""
    marks = [records / f"{name}.progress" for name in CLIENTS]
    until(lambda: all(it.exists() and float(it.read_text()) > since for it in marks))


def node_of(records, client):
    return next(line["node"] for line in record.read(records / f"{client}{record.SUFFIX}") if line["is"] == "connected")


def test_every_promise_holds_through_a_kill_and_a_pause(own_cluster, tmp_path):
    testbed, records = Testbed(own_cluster), tmp_path / "records"
    testbed.start(5, 2, ["--resources", '{"desk": 1000}', "--retention-s", 86400])
    address = ["--address", own_cluster.address]
    clients = [
        subprocess.Popen(
            chaos("client", records, *address, "--name", name, "--seconds", LOAD_S, "--seed", seed), cwd=ROOT
        )
        for seed, name in enumerate(CLIENTS, 1)
    ]
    try:
        await_answers(records, time.time() + LOAD_S / 5)
        testbed.kill_node(killed := node_of(records, "c1"))
        await_answers(records, time.time())
        testbed.restart_nodes()

        paused = psutil.Process(next(it["pid"] for it in own_cluster.settled_status()["nodes"] if it["id"] != killed))
        paused.suspend()
        time.sleep(PAUSE_S)
        paused.resume()
        assert [client.wait() for client in clients] == [0] * len(CLIENTS)
    finally:
        for client in clients:
            client.kill()

    subprocess.run(chaos("read", records, *address), cwd=ROOT, check=True)
    # The nodes' logs are under this folder too.
    subprocess.run(chaos("check", tmp_path), cwd=ROOT, check=True)
