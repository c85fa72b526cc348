"""A driver that finds the best rate of some work, offers twice that on a timetable, and then waits for calm."""

import argparse
import json
import os
import statistics
import time
import zlib
from collections.abc import Callable

import upwell

SPIN_S = 0.01
VALUE_BYTES = 256 << 10
OVERLOAD = 2
# The best rate is the higher of those with so many pieces of work open for each node.
WINDOWS = (4, 16)
PROBES = 10
WARM_UP_S = 1
# The cluster is back to normal when a probe takes at most this many times as long as before, or this long.
NORMAL_RATIO, NORMAL_S = 3, 0.05


def spin(number: int) -> tuple[int, float]:
    end = time.thread_time() + SPIN_S
    while time.thread_time() < end:
        sum(range(100))
    return number, time.time()


def make(number: int) -> tuple[int, bytes, int]:
    value = os.urandom(VALUE_BYTES)
    return number, value, zlib.crc32(value)


def check(made: tuple[int, bytes, int]) -> tuple[int, float]:
    number, value, checksum = made
    return number if zlib.crc32(value) == checksum else -1, time.time()


def submitter(limit: str, declared: bool, nodes: list[str]) -> Callable[[int], upwell.ObjectRef]:
    """Each piece of work gives back its number, and when it was done."""
    if limit == "cores":
        return upwell.remote(deterministic=declared)(spin).remote
    makers = [upwell.remote(label_selector={"ray.io/node-id": node})(make) for node in nodes]
    checkers = [upwell.remote(label_selector={"ray.io/node-id": node})(check) for node in nodes]
    return lambda number: checkers[(number + 1) % len(nodes)].remote(makers[number % len(nodes)].remote(number))


def closed_loop_rate(submit: Callable[[int], upwell.ObjectRef], window: int, seconds: float) -> float:
    pending, began_s, submitted = [], time.time(), 0
    while time.time() < began_s + seconds:
        with upwell.batch():
            while len(pending) < window:
                pending.append(submit(submitted))
                submitted += 1
        _, pending = upwell.wait(pending, num_returns=window // 4)
    upwell.get(pending)
    return submitted / (time.time() - began_s)


def offer(limit: str, declared: bool, nodes: list[str], rate: float, start_s: float, seconds: float) -> list[float]:
    """It looks at no result until its time is up, so only the engine can hold it back. Returns when each was done."""
    submit, refs = submitter(limit, declared, nodes), []
    while (now_s := time.time()) < start_s + seconds:
        time.sleep(max(0, start_s + len(refs) / rate - now_s))
        with upwell.batch():
            # Whatever has fallen due shares a save, up to a twentieth of a second's worth.
            for _ in range(max(1, int(min(now_s - start_s - len(refs) / rate, 0.05) * rate))):
                refs.append(submit(len(refs)))
    outcomes = upwell.get(refs)
    assert [number for number, _ in outcomes] == list(range(len(refs)))
    return [end_s for _, end_s in outcomes]


def probe(submit: Callable[[int], upwell.ObjectRef]) -> float:
    began_s = time.time()
    upwell.get(submit(0))
    return time.time() - began_s


def measure(limit: str, producers: str, seconds: float) -> dict:
    nodes, declared = sorted(node["NodeID"] for node in upwell.nodes()), producers == "declared-tasks"
    submit = submitter(limit, declared, nodes)
    closed_loop_rate(submit, WINDOWS[0] * len(nodes), WARM_UP_S)
    best = max(closed_loop_rate(submit, window * len(nodes), seconds / 10) for window in WINDOWS)
    normal_s = max(NORMAL_S, NORMAL_RATIO * statistics.median(probe(submit) for _ in range(PROBES)))

    start_s = time.time() + 0.5
    if producers == "driver":
        ends_s = offer(limit, declared, nodes, OVERLOAD * best, start_s, seconds)
    else:
        # The claim is false, since it reads the clock. But nothing is run again here.
        task = upwell.remote(num_cpus=0, deterministic=declared)(offer)
        share = limit, declared, nodes, OVERLOAD * best / len(nodes), start_s, seconds
        offers = [task.options(label_selector={"ray.io/node-id": node}).remote(*share) for node in nodes]
        ends_s = [end_s for each in upwell.get(offers) for end_s in each]
    while probe(submit) > normal_s and time.time() < start_s + 3 * seconds:
        pass
    return {
        "right": True,
        "best_rate": round(best, 1),
        "offered": round(OVERLOAD * best * seconds),
        "accepted": len(ends_s),
        "share_of_best": round(sum(end_s < start_s + seconds for end_s in ends_s) / seconds / best, 2),
        "normal_after_s": round(time.time() - start_s - seconds, 1),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", required=True)
    parser.add_argument("--limit", choices=["cores", "network"], required=True)
    parser.add_argument("--producers", choices=["driver", "tasks", "declared-tasks"], default="driver")
    parser.add_argument("--seconds", type=float, default=60)
    args = parser.parse_args()
    upwell.init(address=args.address)
    print(json.dumps(measure(args.limit, args.producers, args.seconds)))
