"""A cluster for one measurement."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator

import psutil

import upwell
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from ..training.clusters import Node, UpwellCluster, kill

NODES = 4
CORES = len(os.sched_getaffinity(0))
PATIENCE_S = 600.0


@contextlib.contextmanager
def connected(*flags: str, nodes: int = NODES, cpus: int | None = None) -> Iterator[UpwellCluster]:
    cluster = UpwellCluster(nodes, cpus or max(1, CORES // nodes), "disk", *flags)
    failed = True
    try:
        with upwell.init(cluster.address):
            yield cluster
        failed = False
    finally:
        cluster.close(keep_logs=failed)


def own_node(cluster: UpwellCluster) -> Node:
    return next(node for node in cluster.nodes() if node.id == upwell.get_runtime_context().get_node_id())


def near(node: Node, remote, soft: bool = True):
    return remote.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.id, soft))


@contextlib.contextmanager
def silenced(node: Node) -> Iterator[None]:
    """A machine that dies closes no connections, so its death must be inferred. A killed process gives itself away."""
    root = psutil.Process(node.pid)
    try:
        for process in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
        yield
    finally:
        kill(node)


def until(condition: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError("what a measurement was waiting for never happened")
        time.sleep(0.01)
