"""What is run on a rig, and what is counted meanwhile."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from .rig import Rig

# For starting, winding down and checking.
GRACE_S = 150
CENSUS_PERIOD_S = 2


def train(rig: Rig, simulators_each: int, declared: bool, warm_up_s: float, seconds: float, kill: bool = False) -> dict:
    """The main job. With `kill`, the last machine dies half way."""
    flags = [f"--simulators={simulators_each * len(rig.nodes)}", f"--start-at={time.time() + warm_up_s}"]
    flags += ["--json", f"--seconds={seconds}", *["--declared"] * declared]
    if kill:
        victims = " ".join(str(node.process.pid) for node in rig.nodes if node.host == rig.hosts[-1])
        flags.append(f"--fault={sys.executable} -m benchmarks.narrow.rig {victims}")
    return _watch(rig, "benchmarks.training", flags, warm_up_s + seconds + GRACE_S)


def overload(rig: Rig, limit: str, producers: str, seconds: float) -> dict:
    flags = [f"--limit={limit}", f"--producers={producers}", f"--seconds={seconds}"]
    return _watch(rig, "benchmarks.narrow.overload", flags, 3 * seconds + GRACE_S)


def _watch(rig: Rig, module: str, flags: list[str], limit_s: float) -> dict:
    began_s, sent_before, most_threads = time.monotonic(), rig.sent_bytes(), 0
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(rig.run, module, *flags, limit_s=limit_s)
        while not running.done():
            most_threads = max(most_threads, rig.threads())
            time.sleep(CENSUS_PERIOD_S)
    sent_bytes = rig.sent_bytes() - sent_before
    sent_mb_s = sent_bytes / 1e6 / (time.monotonic() - began_s) / len(rig.hosts)
    counts = {"false_deaths": rig.false_deaths(), "evictions": rig.evictions(), "most_threads": most_threads}
    counts["held_back"] = sum(rig.metric("held_back_total").values())
    counts["repeated_share"] = round(sum(rig.metric("blob_repeated_bytes_total").values()) / sent_bytes, 4)
    return {**running.result(), **counts, "mb_s_each_machine": round(sent_mb_s, 1)}
