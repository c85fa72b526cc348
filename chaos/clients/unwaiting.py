"""Programs whose calls and appends wait for no save and no snapshot. Each dies half way, as those of `ordinary` do."""

import concurrent.futures
import os
import random
import threading
import time
from pathlib import Path

import upwell
from chaos.clients.ordinary import THREADS, Sink, die_once
from chaos.clients.programs import actor, digest, task
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

WRITERS = 2
# Every writer's records begin alike, and with the byte that would end a line of text.
RECORD_HEAD = b"\n\0\0\0"
RECORD_BYTES = len(RECORD_HEAD) + len(digest())
# An actor whose calls compute for over a millisecond may be given a core, and then hands its results over.
STEP_S = 0.003
# A task's threads take turns after 32 calls and a quarter of a second.
TURN_PAUSE_S = 0.02


@actor
class Simulator(Sink.__ray_actor_class__):
    def step(self, action: str) -> str:
        end = time.thread_time() + STEP_S
        while time.thread_time() < end:
            pass
        return self.add(digest(action, random.random()))

    def home(self) -> str:
        return upwell.get_runtime_context().get_node_id()


@task
def trace_steps(simulator, count: int, trace: Path, is_binary: bool, marker: Path) -> None:
    with trace.open("ab", buffering=0) as file:
        reply = ""
        for step in range(count):
            reply = upwell.get(simulator.step.remote(reply))
            os.write(file.fileno(), RECORD_HEAD + reply.encode() if is_binary else f"{reply}\n".encode())
            if step == count // 2:
                die_once(marker)


def _run_traced(count: int, marker: Path, is_binary: bool) -> dict:
    """Rollouts share one trace, which is read as soon as they have ended."""
    trace, rollouts = marker.with_name(f"{marker.name}.trace"), []
    simulators = [Simulator.options(scheduling_strategy="SPREAD").remote() for _ in range(WRITERS)]
    for index, simulator in enumerate(simulators):
        beside = NodeAffinitySchedulingStrategy(upwell.get(simulator.home.remote()), soft=True)
        send = trace_steps.options(scheduling_strategy=beside).remote
        rollouts.append(send(simulator, count // WRITERS, trace, is_binary, marker.with_name(f"{marker.name}-{index}")))
    upwell.get(rollouts)
    data = trace.read_bytes()
    if is_binary:
        records = (data[at : at + RECORD_BYTES] for at in range(0, len(data), RECORD_BYTES))
        told = [it.removeprefix(RECORD_HEAD).decode("latin-1") for it in records]
    else:
        told = data.decode("latin-1").splitlines()
    return {"told": told, "kept": [it for simulator in simulators for it in upwell.get(simulator.all.remote())]}


def run_text_trace(count: int, marker: Path) -> dict:
    return _run_traced(count, marker, is_binary=False)


def run_binary_trace(count: int, marker: Path) -> dict:
    return _run_traced(count, marker, is_binary=True)


@task
def race_for_links(sink, count: int, marker: Path) -> list[str]:
    """Each link rests on the order in which the threads came to all before it."""

    def add_link(index: int) -> None:
        with lock:
            links.append(link := digest(links[-1:], index, random.random()))
        upwell.get(sink.add.remote(link))
        time.sleep(TURN_PAUSE_S)
        if index == count * 3 // 4:
            die_once(marker)

    lock, links = threading.Lock(), []
    with concurrent.futures.ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(add_link, range(count)))
    return links


def run_race(count: int, marker: Path) -> dict:
    sink = Sink.options(scheduling_strategy="SPREAD").remote()
    told = upwell.get(race_for_links.options(scheduling_strategy="SPREAD").remote(sink, count, marker))
    return {"told": told, "kept": upwell.get(sink.all.remote())}


KINDS = {"text-trace": run_text_trace, "binary-trace": run_binary_trace, "turns": run_race}
