"""What an output snapshot costs inside a real worker, at the end of each call.

    python -m benchmarks.cuts                    # each subject, by faults and by comparing everything
    python -m benchmarks.cuts counter cartpole

It prints a line of JSON for each, with medians. The deltas are dropped, so the engine's own snapshots are not involved.
"""

import argparse
import asyncio
import json
import mmap
import os
import statistics
import struct
import tempfile
import threading
import time
from collections.abc import Callable
from typing import Any

import numpy

import upwell
from upwell import _native
from upwell._core import procfs
from upwell._worker.checkpoint.image.headers import exclusions

WARM_SNAPSHOTS, SNAPSHOTS = 200, 600
FIGURES = "size", "compared_pages", "changed_pages", "pause_s", "stopping_s", "survey_s", "pages_s"
ROW = f"{len(FIGURES) + 1}d"

Step = Callable[[int], object]


def counter() -> Step:
    counts = [0]
    return lambda _: counts.append(counts.pop() + 1)


def simulator() -> Step:
    from benchmarks.training import model

    world = model.Simulator(1, 0)
    return lambda number: world.step(number * 2654435761)


def environment(name: str) -> Step:
    import gymnasium

    world = gymnasium.make(name)
    world.reset(seed=1)
    return lambda _: any(world.step(world.action_space.sample())[2:4]) and world.reset()


def queue() -> Step:
    loop, items = asyncio.new_event_loop(), asyncio.Queue[object]()
    threading.Thread(target=loop.run_forever, daemon=True).start()

    def step(number: int) -> object:
        return asyncio.run_coroutine_threadsafe(
            items.get() if number % 2 else items.put({"number": number}), loop
        ).result()

    return step


def threaded() -> Step:
    table: dict[int, object] = {}

    def tick() -> None:
        while True:
            time.sleep(0.005)
            table[threading.get_ident()] = time.time()

    for _ in range(8):
        threading.Thread(target=tick, daemon=True).start()
    return lambda number: table.update({number % 1000: str(number)})


def buffer() -> Step:
    """1 GB. A call adds 4 rows of 1 kB, and samples 32."""
    generator, rows = numpy.random.default_rng(1), numpy.ones((1 << 20, 256), numpy.float32)

    def step(number: int) -> object:
        rows[4 * number : 4 * number + 4] = generator.random((4, 256))
        return rows[generator.integers(4 * number + 4, size=32)]

    return step


def network(*, learns: bool) -> Step:
    import torch

    layers = torch.nn.Sequential(torch.nn.Linear(256, 512), torch.nn.Tanh(), torch.nn.Linear(512, 1))
    optimizer = torch.optim.Adam(layers.parameters())

    def learn(_: int) -> None:
        batch = torch.randn(256, 256)
        optimizer.zero_grad()
        (layers(batch) - batch[:, :1].sin()).square().mean().backward()
        optimizer.step()

    return learn if learns else torch.no_grad()(lambda _: layers(torch.randn(1, 256)).item())


SUBJECTS: dict[str, Callable[[], Step]] = {
    "counter": counter,
    "simulator": simulator,
    "cartpole": lambda: environment("CartPole-v1"),
    "cheetah": lambda: environment("HalfCheetah-v5"),
    "humanoid": lambda: environment("Humanoid-v5"),
    "queue": queue,
    "threaded": threaded,
    "buffer": buffer,
    "inference": lambda: network(learns=False),
    "adam": lambda: network(learns=True),
}


class Measured:
    def __init__(self, subject: str, compares_all: bool, count: int) -> None:
        # No output snapshot holds the figures, since their mapping is named as the store's are.
        os.ftruncate(rows := _native.memory_file("upwell-figures"), struct.calcsize(ROW) * count)
        self._rows = mmap.mmap(rows, 0)
        self._engines = [number for number in procfs.descriptors() if os.path.lexists(procfs.link_to(number))]
        self._options: dict[str, Any] = {}
        self._step, self._output_snapshotter = SUBJECTS[subject](), _native.OutputSnapshotter(compares_all=compares_all)

    def begin(self) -> None:
        with upwell.unrecorded(saves=False), tempfile.TemporaryFile() as image:
            writer = _native.capture_image(image.fileno(), **self._find_options())
            assert isinstance(writer, _native.ImageWriter)
            index = writer.wait().index
        self._output_snapshotter.begin([index])

    def _find_options(self) -> dict[str, Any]:
        self._options = exclusions(self._engines)
        return self._options

    def step(self, number: int) -> object:
        reply = self._step(number)
        with upwell.unrecorded(saves=False):
            began_s = time.perf_counter()
            try:
                delta = self._output_snapshotter.take(**self._options)
            except _native.SnapshotDeclined:
                delta = self._output_snapshotter.take(**self._find_options())
            self._rows.write(
                struct.pack(ROW, *(getattr(delta, name) for name in FIGURES), time.perf_counter() - began_s)
            )
        return reply

    def figures(self) -> list[tuple[float, ...]]:
        return list(struct.iter_unpack(ROW, self._rows[:]))


def measure(subject: str, compares_all: bool) -> dict[str, object]:
    warm, count = (WARM_SNAPSHOTS // 10, SNAPSHOTS // 10) if compares_all else (WARM_SNAPSHOTS, SNAPSHOTS)
    actor: Any = upwell.remote(recovery="restart")(Measured).remote(subject, compares_all, warm + count)
    upwell.get(actor.begin.remote())
    for number in range(warm + count):
        upwell.get(actor.step.remote(number))
    rows = upwell.get(actor.figures.remote())
    upwell.kill(actor)
    line: dict[str, object] = {"subject": subject, "compares_all": compares_all, "first_size": round(rows[0][0])}
    for name, column in zip((*FIGURES, "whole_s"), zip(*rows[warm:], strict=True), strict=True):
        median = statistics.median(column)
        line.update(
            {name.removesuffix("_s") + "_us": round(median * 1e6)} if name.endswith("_s") else {name: round(median)}
        )
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("subjects", nargs="*", metavar="SUBJECT", help=", ".join(SUBJECTS))
    subjects = parser.parse_args().subjects or SUBJECTS
    upwell.init(num_cpus=2)
    for subject in subjects:
        for compares_all in False, True:
            print(json.dumps(measure(subject, compares_all)), flush=True)


if __name__ == "__main__":
    main()
