"""What a cluster does with more than it has room for: a long queue, a tireless producer, a full object store."""

import os
import tempfile
import time
import zlib
from pathlib import Path

import numpy as np

import upwell

from ..training import clusters
from . import gauges, testbed
from .gauges import MB

TASKS_PER_BATCH = 10_000
# Long enough for snapshots to have been copied, and for the allocator to give back what they took.
SETTLE_S = 12.0


@upwell.remote
def double(number: int, ballast: bytes = b"") -> int:
    return 2 * number


@upwell.remote
def occupy(gate: str) -> None:
    Path(gate).touch()
    testbed.until(lambda: not os.path.exists(gate))


@upwell.remote(num_cpus=0)
def pattern(seed: int, size_bytes: int) -> np.ndarray:
    return _pattern(seed, size_bytes)


def _pattern(seed: int, size_bytes: int) -> np.ndarray:
    return np.random.default_rng(seed).integers(0, 1 << 63, size_bytes // 8)


def _block_every_core(cluster, folder: str) -> list[Path]:
    """Returns the files whose removal lets tasks run again."""
    gates = {Path(folder, node.id): node for node in cluster.nodes()}
    for gate, node in gates.items():
        testbed.near(node, occupy, soft=False).remote(str(gate))
    testbed.until(lambda: all(gate.exists() for gate in gates))
    return list(gates)


def measure_queue(tasks: int = 1_000_000, settle_s: float = SETTLE_S, kill: bool = False) -> dict:
    """The memory that each queued task takes while its driver keeps its ref. With --kill, their node then dies."""
    with testbed.connected(cpus=1) as cluster, tempfile.TemporaryDirectory() as folder:
        home = testbed.own_node(cluster)
        pids = [os.getpid(), home.pid, *(node.pid for node in cluster.nodes() if node != home)]
        gates = _block_every_core(cluster, folder)
        before, refs = [gauges.private_bytes(pid) for pid in pids], []
        for start in range(0, tasks, TASKS_PER_BATCH):
            with upwell.batch():
                refs += [double.remote(number) for number in range(start, min(tasks, start + TASKS_PER_BATCH))]
        time.sleep(settle_s)
        driver, node, *others = [
            round((gauges.private_bytes(pid) - was) / tasks) for pid, was in zip(pids, before, strict=True)
        ]
        began_s = time.monotonic()
        if kill:
            clusters.kill(home)
        for gate in gates:
            gate.unlink()
        right = upwell.get(refs, timeout=testbed.PATIENCE_S) == list(range(0, 2 * tasks, 2))
        drained_s = round(time.monotonic() - began_s, 1)
        del refs
        upwell.get(double.remote(0))
        time.sleep(2 * settle_s)
        left_mb = None if kill else round((gauges.private_bytes(home.pid) - before[1]) / MB, 1)
    return {
        "tasks": tasks,
        "bytes_on_its_node": node,
        "bytes_on_a_copy": max(others),
        "bytes_in_the_driver": driver,
        "drained_s": drained_s,
        "left_on_its_node_mb": left_mb,
        "right": right,
    }


def measure_producer(seconds: int = 20, argument_bytes: int = 30_000) -> dict:
    """A driver submits as fast as it can while nothing finishes. It should be slowed, and lose nothing."""
    with testbed.connected(cpus=1) as cluster, tempfile.TemporaryDirectory() as folder:
        home, gates = testbed.own_node(cluster), _block_every_core(cluster, folder)
        points, refs, ballast, began_s = [], [], bytes(argument_bytes), time.monotonic()
        for second in range(1, seconds + 1):
            with upwell.batch():
                while time.monotonic() < began_s + second:
                    refs.append(double.remote(len(refs), ballast))
            points.append({"second": second, "tasks": len(refs), "node_mb": round(gauges.private_bytes(home.pid) / MB)})
        for gate in gates:
            gate.unlink()
        right = upwell.get(refs, timeout=testbed.PATIENCE_S) == list(range(0, 2 * len(refs), 2))
    return {"points": points, "right": right}


def measure_spill(store_mb: int = 256, times: float = 3, object_mb: float = 4, settle_s: float = SETTLE_S) -> dict:
    """Keeps several times a store's size alive, half of it put and half returned, reads it twice, and lets it go."""
    size_bytes, count = int(object_mb * MB), round(times * store_mb / object_mb)
    with testbed.connected(f"--store-bytes={int(store_mb * MB)}") as cluster:
        make = testbed.near(testbed.own_node(cluster), pattern)

        def level() -> dict:
            footprints = [gauges.footprint(node.pid) for node in cluster.nodes()]
            disk_bytes = gauges.folder_bytes(cluster.dir) + sum(footprint.spilled for footprint in footprints)
            return {
                "largest_node_mb": round(max(footprint.node for footprint in footprints) / MB),
                "fullest_store_mb": round(max(footprint.store for footprint in footprints) / MB),
                "disk_mb": round(disk_bytes / MB),
            }

        refs = [
            make.remote(seed, size_bytes) if seed % 2 else upwell.put(_pattern(seed, size_bytes))
            for seed in range(count)
        ]
        upwell.wait(refs, num_returns=count)
        began_s = time.monotonic()
        checksums = [zlib.crc32(upwell.get(ref)) for ref in refs * 2]
        read_mb_per_s = round(2 * count * object_mb / (time.monotonic() - began_s))
        full = level()
        del refs
        upwell.get(double.remote(0))
        time.sleep(2 * settle_s)
        after = level()
    right = checksums == [zlib.crc32(_pattern(seed, size_bytes)) for seed in range(count)] * 2
    live = {"store_mb": store_mb, "live_mb": count * object_mb}
    return {**live, "full": full, "read_mb_per_s": read_mb_per_s, "let_go": after, "right": right}
