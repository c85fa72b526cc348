"""What the crowd is put through. Each phase returns its figures."""

import os
import random
import signal
import time

import upwell
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from .cluster import Crowd, spread

WEIGHTS_BYTES = 10_000_000
CODE_BYTES = 1_000_000
#: A node has one core, so all of a burst but its first task are overflow.
BURST = 3
CHILD_S = 0.002


def _on(node: str) -> dict:
    return {"num_cpus": 0, "scheduling_strategy": NodeAffinitySchedulingStrategy(node, soft=False)}


def _everywhere(function, nodes: list[str], *arguments) -> list:
    """The driver hands the arguments to each node itself, so no other node can pass them on."""
    with upwell.batch():
        return upwell.get([function.options(**_on(node)).remote(*arguments) for node in nodes])


def idle(crowd: Crowd, seconds: float) -> dict:
    with crowd.metered() as span:
        time.sleep(seconds)
    return span.costs()


def loaded(crowd: Crowd, nodes: list[str], seconds: float, tasks_per_s: float) -> dict:
    @upwell.remote
    def child(number):
        time.sleep(CHILD_S)
        return number

    @upwell.remote
    def parent(seconds):
        period, done = BURST / tasks_per_s, 0
        due = time.monotonic() + random.uniform(0, period)
        for _ in range(int(seconds / period)):
            time.sleep(max(0, due - time.monotonic()))
            with upwell.batch():
                assert upwell.get([child.remote(number) for number in range(BURST)]) == list(range(BURST))
            due, done = due + period, done + BURST
        return done

    _everywhere(parent, nodes, 1)
    with crowd.metered() as span:
        done = sum(_everywhere(parent, nodes, seconds))
    heard = span.growth("overflows_heard").values()
    return {
        **span.costs(),
        "tasks_per_node_s": round(done / len(nodes) / span.seconds, 1),
        "moved_percent": round(100 * sum(span.growth("tasks_started_for_others").values()) / done, 1),
        "busiest_scheduler_percent": round(100 * max(heard) / max(1, sum(heard)), 1),
    }


def hot(crowd: Crowd, nodes: list[str], source: str, registry: str) -> dict:
    """How many times each thing that every node wants left its source, copies included."""
    figures = {}

    def count(thing, meter, origin, use):
        with crowd.metered() as span:
            began = time.monotonic()
            use()
            seconds = time.monotonic() - began
        sent = span.growth(meter)
        figures[thing] = {"left_source": sent[origin], "left_any_node": max(sent.values()), "s": round(seconds, 2)}

    def read(weights, wrap=lambda ref: ref, measure=len):
        ref, reader = upwell.put(weights), upwell.remote(lambda given: measure(given))
        for _ in range(2):  # By the second round, no task holds the value on any node.
            assert set(_everywhere(reader, nodes, wrap(ref))) == {len(weights)}

    count("weights", "blobs_sent", source, lambda: read(os.urandom(WEIGHTS_BYTES)))
    nested = (lambda ref: [ref], lambda refs: len(upwell.get(refs[0])))
    count("ref", "blobs_sent", source, lambda: read(os.urandom(WEIGHTS_BYTES), *nested))
    table = os.urandom(CODE_BYTES)
    count("code", "blobs_sent", source, lambda: _everywhere(upwell.remote(lambda: len(table)), nodes))

    @upwell.remote
    class Named:
        def ready(self):
            pass

    actor = Named.options(name="named", **_on(source)).remote()
    upwell.get(actor.ready.remote())
    look_up = upwell.remote(lambda: upwell.get_actor("named") is not None)
    others = [node for node in nodes if node != registry]
    count("name", "letters_written", registry, lambda: _everywhere(look_up, others))
    del figures["name"]["left_any_node"]  # That would be the driver's node, which sent the tasks.
    return figures


def deaths(crowd: Crowd, count: int) -> dict:
    """Kills nodes together, the leader, another voter and two global schedulers first, and waits for the repair."""
    nodes, before = crowd.nodes(), crowd.read()
    wanted = ["leader", "voter", "global-scheduler", "global-scheduler"]
    random.shuffle(nodes)
    for role in reversed(wanted):
        nodes.insert(0, nodes.pop(max(index for index, node in enumerate(nodes) if role in node["roles"])))
    copies = 1 + len(crowd.status()["shards"][0]["backups"])
    dead, began = {node["id"] for node in nodes[:count]}, time.monotonic()
    for node in nodes[:count]:
        os.kill(node["pid"], signal.SIGKILL)

    def is_whole(shard):
        return len({shard["primary"], *shard["backups"]} - dead - {None}) >= copies and not shard["learners"]

    while not all(map(is_whole, crowd.status()["shards"])):
        time.sleep(0.05)
    seconds, survivors = time.monotonic() - began, [node for node in crowd.nodes() if node["alive"]]
    made = [n["counts"]["traffic"]["connections_made"] - before["connections_made"][n["id"]] for n in survivors]
    return {"killed": count, "all_copies_back_s": round(seconds, 2), "connections_made": spread(made)}
