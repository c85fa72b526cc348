"""The side channel by which timings leave, so that no result or submission depends on a clock or on placement.

Tasks append samples to one file on their own machine. Each machine's file is fetched through the engine as the run goes
on, so machines share no file system, and one that dies takes only its last samples with it. Their wall clocks should
agree to a tenth of a second; an overhead is timed on one clock.
"""

import contextlib
import enum
import fcntl
import functools
import importlib
import os
import struct
import zlib
from pathlib import Path

import numpy as np

from . import clock

# Where one call in this many ran is noted. That is plenty for a share, and keeps the trace small.
PLACEMENT_SAMPLED_EVERY = 8

# A caller writes one when `get` returns. A callee may write one too, with `ran` set and only its node of interest.
SAMPLE = np.dtype(
    [("call", "<u8"), ("at_s", "<f8"), ("overhead_ms", "<f4"), ("nominal_ms", "<f4"), ("node", "<u4"), ("ran", "<u4")]
)
_PACK = struct.Struct("<QdffII").pack


class Kind(enum.IntEnum):
    STEP = 0
    OFFER = 1
    DEPOSIT = 2
    REWARD = 3
    BATCH = 4
    DRAW = 5


ACTOR_CALLS = (Kind.STEP, Kind.OFFER, Kind.DEPOSIT)
TASKS = (Kind.REWARD, Kind.BATCH, Kind.DRAW)

_KIND_SHIFT, _SIMULATOR_SHIFT, _EPISODE_SHIFT = 60, 40, 10


def call_id(kind: Kind, simulator: int, episode: int, step: int = 0) -> int:
    """The same for every attempt at a call. IDs sort by kind, then simulator, episode and step."""
    return kind << _KIND_SHIFT | simulator << _SIMULATOR_SHIFT | episode << _EPISODE_SHIFT | step


def split_call_id(call):
    """The kind, simulator, episode and step of one ID, or of an array of them."""
    return (
        call >> _KIND_SHIFT,
        call % (1 << _KIND_SHIFT) >> _SIMULATOR_SHIFT,
        call % (1 << _SIMULATOR_SHIFT) >> _EPISODE_SHIFT,
        call % (1 << _EPISODE_SHIFT),
    )


def node_code(node_id: str) -> int:
    return zlib.crc32(node_id.encode())


@functools.cache
def node_id(engine: str) -> str:
    return importlib.import_module(engine).get_runtime_context().get_node_id()


class Writer:
    def __init__(self, name: str):
        """`name` is the engine and a folder, with a colon between. Without a folder, samples are thrown away."""
        engine, _, folder = name.partition(":")
        if folder:
            Path(folder).mkdir(mode=0o700, exist_ok=True)
        path = Path(folder, "samples") if folder else os.devnull
        # Unbuffered, so that a killed worker's samples survive it. Small appends are atomic.
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        self._node = node_code(node_id(engine))

    def returned(self, call: int, due_s: float, nominal_ms: float) -> float:
        """Notes that the caller has the call's result now, and returns the time."""
        now = clock.monotonic()
        os.write(self._file, _PACK(call, now, (now - due_s) * 1e3 - nominal_ms, nominal_ms, self._node, False))
        return now

    def ran(self, call: int) -> None:
        # The lowest bits of these are the episode's and the step's.
        if ((call >> _EPISODE_SHIFT) + call) % PLACEMENT_SAMPLED_EVERY == 0:
            os.write(self._file, _PACK(call, clock.monotonic(), 0, 0, self._node, True))


writer = functools.cache(Writer)


def take(folder: str, ticket: str) -> bytes:
    """This machine's samples that nobody has taken yet, on the wall clock. The same `ticket` gets the same again."""
    Path(folder).mkdir(mode=0o700, exist_ok=True)
    with open(Path(folder, "samples"), "a+b") as file, open(Path(folder, "taken"), "a+") as taken:
        fcntl.flock(taken, fcntl.LOCK_EX)
        taken.seek(0)
        spans = {name: (int(start), int(end)) for name, start, end in map(str.split, taken)}
        if ticket not in spans:
            size = file.seek(0, os.SEEK_END)
            _, taken_to = next(reversed(spans.values()), (0, 0))
            # A span that ends beyond the file is from before a reboot.
            spans[ticket] = taken_to if taken_to <= size else 0, size - size % SAMPLE.itemsize
            print(ticket, *spans[ticket], file=taken)
        start, end = spans[ticket]
        samples = np.frombuffer(bytearray(os.pread(file.fileno(), end - start, start)), SAMPLE)
    samples["at_s"] += _wall_clock_ahead_s()
    return samples.tobytes()


def _wall_clock_ahead_s() -> float:
    """A process that is interrupted between reading the two clocks would be too low, so this is the best of a few."""
    return max(clock.wall() - clock.monotonic() for _ in range(5))


def remove(folder: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.truncate(Path(folder, "samples"), 0)  # workers keep it open
        for file in Path(folder).iterdir():
            file.unlink()
        Path(folder).rmdir()
