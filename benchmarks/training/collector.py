"""A section's end of the side channel."""

import sys

import numpy as np

from . import trace
from .engines import Engine

LAST_FETCH_TIMEOUT_S = 30


def _excerpt_or_mark(api, ref) -> bytes:
    """The run's answers are still checked. A sample of no simulator's stands in, so that the report has the loss."""
    try:
        return api.get(ref, timeout=LAST_FETCH_TIMEOUT_S)
    except Exception as error:
        print(f"Some timings could not be fetched: {error}", file=sys.stderr)
        return b"\xff" * trace.SAMPLE.itemsize


class Collector:
    """Moves samples off its nodes' machines as the run goes on. They wait in the engine, which outlives a machine."""

    def __init__(self, engine_name: str, folder: str | None, nodes: list[str]):
        """Without a `folder` there are no samples."""
        self._engine_name, self._folder, self._nodes = engine_name, folder, nodes if folder else []
        self._excerpts: list = []

    def fetch(self) -> None:
        engine = Engine(self._engine_name, declared=False)
        take = engine.task(trace.take, num_cpus=0)
        with engine.batch():
            for node in self._nodes:
                ticket = f"{node}.{len(self._excerpts)}"
                self._excerpts.append(engine.near(node, take).remote(self._folder, ticket))

    def finish(self) -> np.ndarray:
        self.fetch()
        api = Engine(self._engine_name, declared=False).api
        ready, _ = api.wait(self._excerpts, num_returns=len(self._excerpts), timeout=LAST_FETCH_TIMEOUT_S)
        return np.frombuffer(b"".join(_excerpt_or_mark(api, ref) for ref in ready), trace.SAMPLE)

    def clean_up(self) -> list:
        engine = Engine(self._engine_name, declared=False)
        remove = engine.task(trace.remove, num_cpus=0)
        with engine.batch():
            return [engine.near(node, remove).remote(self._folder) for node in self._nodes]
