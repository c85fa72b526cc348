"""What each host writes down as the run goes on, so that one which fails still says why."""

import contextlib
import json
import re
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from .host import Host

PERIOD_S = 2
PATIENCE_S = 30


def append(path: Path, facts: dict[str, Any]) -> None:
    with open(path, "a") as out:
        print(json.dumps({"at_s": round(time.time(), 1), **facts}), file=out)


@contextlib.contextmanager
def recorded(host: Host, path: Path, step: str) -> Iterator[None]:
    has_ended = threading.Event()

    def record() -> None:
        while not has_ended.wait(PERIOD_S):
            append(path, {"step": step, **_measure(host)})

    threading.Thread(target=record, daemon=True).start()
    try:
        yield
    finally:
        has_ended.set()


def summary(output: bytes) -> dict | None:
    """A driver's, which is the last line of JSON that it printed."""
    lines = [line for line in output.splitlines() if line.startswith(b"{")]
    return json.loads(lines[-1]) if lines else None


def _measure(host: Host) -> dict[str, Any]:
    shares = psutil.cpu_times_percent()._asdict()
    return {
        "cpu_percent": {name: share for name, share in shares.items() if share},
        "free_memory_mb": psutil.virtual_memory().available >> 20,
        "free_disk_mb": psutil.disk_usage(str(host.dir)).free >> 20,
        "sent_mb": {card: counts.bytes_sent >> 20 for card, counts in psutil.net_io_counters(pernic=True).items()},
        "nodes_cpu_s": host.nodes_cpu_s(),
        "declared_dead": verdicts(host),
    }


def verdicts(host: Host) -> int:
    """How often this host's nodes have heard that they were taken for dead."""
    return sum(log.read_bytes().count(b"was declared dead") for log in host.dir.glob("node-*.log"))


def checkpoint_ages_s(host: Host, at_s: float) -> list[float | None]:
    """Of the simulators on this host's first node. None for one that has no checkpoint."""
    node = re.findall(r"Node (\w+) listens", (host.dir / "node-0.log").read_text())[-1]
    time.sleep(max(0, at_s - time.time()))
    simulators = [it for it in _list(host, "actors", f"--node={node}") if it["label"] == "Simulator"]
    return [it["checkpoint_age_us"] and it["checkpoint_age_us"] / 1e6 for it in simulators]


def sum_up_ages(ages_s: list[float | None]) -> dict[str, float]:
    known = [age for age in ages_s if age is not None]
    ages = {"median_age_s": round(statistics.median(known), 1), "oldest_s": round(max(known), 1)} if known else {}
    return {"simulators_seen": len(ages_s), "with_none": len(ages_s) - len(known), **ages}


def what_waits(host: Host) -> dict[str, Any]:
    tasks = _list(host, "tasks")
    return {
        "nodes": Counter(it["state"] for it in _list(host, "nodes")),
        "tasks": Counter(f"{it['label']} {it['state']}" for it in tasks),
        "examples": list({(it["label"], it["state"]): it for it in tasks}.values()),
    }


def _list(host: Host, things: str, *flags: str) -> list[dict[str, Any]]:
    """Empty if the cluster does not answer."""
    command = [sys.executable, "-m", "upwell", "list", things, f"--address={host.own_nodes}", "--json", "--limit=2000"]
    try:
        return json.loads(subprocess.run([*command, *flags], capture_output=True, timeout=PATIENCE_S).stdout or "[]")
    except subprocess.TimeoutExpired:
        return []
