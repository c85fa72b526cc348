"""Machines whose memory is too small for what their program keeps."""

import re
import time
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import upwell
from benchmarks.envelope.rig import GB, MB, Machine, Rig
from benchmarks.envelope.rows import row
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

FRAME_BYTES, FRAMES_PER_S, FRAMES_PER_BATCH = 28_000, 1_000, 100


@upwell.remote
class Buffer:
    def __init__(self, size_bytes: int) -> None:
        self.frames = np.random.default_rng(0).integers(2**63, size=(size_bytes // FRAME_BYTES, FRAME_BYTES // 8))
        self.added = 0

    def add(self, frame: np.ndarray) -> None:
        self.frames[self.added % len(self.frames)] = frame
        self.added += 1

    def describe(self) -> tuple[int, int]:
        return self.added, int(self.frames[:, -1].sum())


def frames(first: int) -> np.ndarray:
    """They do not compress."""
    return np.random.default_rng(first).integers(2**63, size=(FRAMES_PER_BATCH, FRAME_BYTES // 8))


def start(rig: Rig, memory_bytes: int) -> tuple[list[Machine], list[Path]]:
    machines = rig.machines(4)
    groups = [machine.limit_memory(memory_bytes) for machine in machines]
    return rig.start(machines, store_bytes=None), groups


def count_kills(rig: Rig, groups: list[Path]) -> None:
    counts = [re.findall(r"oom_kill (\d+)", (group / "memory.oom_control").read_text())[0] for group in groups]
    rig.target("kills_for_memory", sum(map(int, counts)), at_most=0)


def feed_and_kill(rig: Rig, machines: list[Machine], size_bytes: int, feed_s: float) -> float:
    """Returns how long the buffer took to answer again."""
    place = NodeAffinitySchedulingStrategy(machines[2].id, soft=True)
    buffer: Any = Buffer.options(scheduling_strategy=place).remote(size_bytes)
    upwell.get(buffer.describe.remote())
    began, added, worst_s = time.monotonic(), 0, 0.0
    while (now := time.monotonic()) < began + feed_s:
        with upwell.batch():
            refs = [buffer.add.remote(frame) for frame in frames(added)]
        added += len(upwell.get(refs))
        worst_s = max(worst_s, time.monotonic() - now)
        time.sleep(max(0, began + added / FRAMES_PER_S - time.monotonic()))
    fed_mb_per_s = added * FRAME_BYTES / MB / (time.monotonic() - began)
    rig.figures |= {"fed_mb_per_s": round(fed_mb_per_s, 1), "worst_batch_s": round(worst_s, 2)}
    before = upwell.get(buffer.describe.remote())
    machines[2].kill()
    killed = time.monotonic()
    assert upwell.get(buffer.describe.remote()) == before
    assert before[0] == added
    return time.monotonic() - killed


@row(4_000)
def replay_buffer(rig: Rig, size_mb: int) -> None:
    """An actor of so many MB is fed 27 MB a second in calls of 28 kB. Its machine, of six times that, then dies."""
    machines, groups = start(rig, 6 * size_mb * MB)
    rig.target("back_s", feed_and_kill(rig, machines, size_mb * MB, 30 + size_mb / 50), at_most=10)
    count_kills(rig, groups)


@row(70)
def large_actor(rig: Rig, percent: int) -> None:
    """The same for an actor with so much of a machine of 1.5 GB."""
    machines, groups = start(rig, 3 * GB // 2)
    rig.figures["back_s"] = round(feed_and_kill(rig, machines, 3 * GB // 200 * percent, 40), 2)
    count_kills(rig, groups)


@row(600)
def small_values(rig: Rig, size_mb: int) -> None:
    """So many MB are put in values of 28 kB, on machines of 500 MB. Their node then dies, and all are read."""
    machines, groups = start(rig, 500 * MB)
    batches = {}
    with rig.timed("put_s"):
        for first in range(0, size_mb * MB // FRAME_BYTES, FRAMES_PER_BATCH):
            with upwell.batch():
                batches[first] = [upwell.put(frame) for frame in frames(first)]
    used = psutil.Process(machines[0].process.pid).memory_info()
    rig.figures["node_mb"] = (used.rss - used.shared) // MB
    machines[0].kill()
    with rig.timed("back_s"):
        upwell.get(batches[0])
    with rig.timed("read_s"):
        assert all(np.array_equal(upwell.get(refs), frames(first)) for first, refs in batches.items())
    count_kills(rig, groups)
