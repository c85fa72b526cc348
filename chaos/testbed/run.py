"""A run is a series of storms. In each, a few faults overlap and heal, and then the cluster must recover unaided."""

import contextlib
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from chaos.testbed import diagnosis
from chaos.testbed.cluster import Cluster
from chaos.testbed.faults import Faults, struck

# From the end of a storm until the cluster is whole, and all that clients had asked by then is answered.
RECOVERY_LIMIT_S = 60
# A client gives up on an answer by itself. This is for one that hangs in connecting or in leaving.
END_LIMIT_S = 300
POLL_S = 0.25


def run(folder: Path, seed: int, seconds: float, only: list[str], cpus: int, durability: str, all_ahead: bool) -> None:
    cluster, rng = Cluster(folder, seed, cpus, durability, all_ahead), random.Random(seed)
    cluster.notes.note("began", seed=seed, seconds=seconds)
    cluster.found()
    for client in cluster.clients:
        client.start()
    faults = Faults(cluster, rng)
    storms, deadline = _storms(faults, rng, only), time.monotonic() + seconds
    while _recovers(cluster) and time.monotonic() < deadline:
        time.sleep(rng.uniform(0.5, 2))
        with contextlib.ExitStack() as storm:
            for fault in next(storms):
                storm.callback(time.sleep, rng.choice([0, 0, 0.3, 1]))
                victims = storm.enter_context(struck(fault, cluster.notes))
                print(f"{time.strftime('%T')} {fault.__name__} {str(victims)[:200]}", flush=True)
                time.sleep(rng.choice([0, 0.2, 0.5, 1, 2]))
            time.sleep(rng.uniform(0, 3))
    _end(cluster)


def _storms(faults: Faults, rng: random.Random, only: list[str]) -> Iterator[list]:
    """Faults are dealt from a shuffled deck, so that even a short run sees nearly all of them."""
    needing_calm = faults.needing_calm()
    deck = [fault for fault in faults.harmless_to_disks() + needing_calm if not only or fault.__name__ in only]
    if len(deck) < len(set(only)):
        raise SystemExit(f"Not all of {only} are faults: see chaos/testbed/faults.py.")
    while True:
        storm = []
        for fault in rng.sample(deck, len(deck)):
            if storm and (fault in needing_calm or len(storm) == 3 or rng.random() < 0.35):
                yield storm
                storm = []
            storm.append(fault)
        yield storm


def _recovers(cluster: Cluster) -> bool:
    calm_since = time.time()
    while True:
        cluster.start(cluster.nodes)  # One that has died by itself is noted, and the run goes on.
        for client in cluster.clients:
            client.check_alive()
        waiting = [client.name for client in cluster.clients if client.complete_until() < calm_since]
        if not waiting and cluster.is_whole():
            cluster.notes.note("recovered", after_s=round(time.time() - calm_since, 2))
            print(f"{time.strftime('%T')}   whole again after {time.time() - calm_since:.1f} s", flush=True)
            return True
        if time.time() > calm_since + RECOVERY_LIMIT_S:
            status = cluster.status()
            found = diagnosis.of(cluster, status)
            cluster.notes.note("stuck", waiting=waiting, whole=cluster.is_whole(), status=status, diagnosis=found)
            return False
        time.sleep(POLL_S)


def _end(cluster: Cluster) -> None:
    for client in cluster.clients:
        client.process.terminate()
    for client in cluster.clients:
        _await_end(cluster, client.name, client.process)
    _await_end(cluster, "reader", subprocess.Popen(cluster.driver("read")))
    cluster.notes.note("ended", status=cluster.status())
    cluster.kill(cluster.nodes)


def _await_end(cluster: Cluster, name: str, process: subprocess.Popen) -> None:
    try:
        if status := process.wait(END_LIMIT_S):
            cluster.notes.note("client-died", client=name, status=status)
    except subprocess.TimeoutExpired:
        process.kill()
        cluster.notes.note("stuck", why=f"{name} did not end")
