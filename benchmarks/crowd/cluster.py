"""Many nodes on this machine, and the meters on each."""

import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

#: For each meter, its reading on each node.
Readings = dict[str, dict[str, float]]


class Crowd:
    def __init__(self, folder: str):
        self._folder = folder

    def command(self, verb: str, *flags: str) -> str:
        command = [sys.executable, "-m", "upwell", verb, "--dir", self._folder, *flags]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self) -> dict:
        return json.loads(self.command("status", "--json"))

    def nodes(self) -> list[dict]:
        return self.status()["nodes"]

    def address_of(self, node: dict) -> str:
        return f"{node['endpoint']}/{self.status()['address'].partition('/')[2]}"

    def read(self) -> Readings:
        readings: Readings = {}
        for node in self.nodes():
            counts = node["counts"]
            meters = {**counts.pop("traffic"), **counts, **_process_meters(node["pid"])}
            meters["messages"] = meters["messages_sent"] + meters["messages_received"]
            for meter, value in meters.items():
                readings.setdefault(meter, {})[node["id"]] = value
        return readings

    @contextlib.contextmanager
    def metered(self) -> Iterator["Span"]:
        span = Span(self.read())
        yield span
        span.end(self.read())


class Span:
    """The readings at the two ends of a phase."""

    def __init__(self, before: Readings):
        self._before, self._began = before, time.monotonic()

    def end(self, after: Readings) -> None:
        self.after, self.seconds = after, time.monotonic() - self._began

    def growth(self, meter: str) -> dict[str, float]:
        return {node: value - self._before[meter][node] for node, value in self.after[meter].items()}

    def costs(self) -> dict:
        def rate(meter: str, scale: float = 1) -> dict:
            return spread([scale * grown / self.seconds for grown in self.growth(meter).values()])

        messages = self.growth("messages")
        return {
            "busiest_node": max(messages, key=messages.__getitem__),
            "cpu_percent": rate("cpu_s", 100),
            "messages_per_s": rate("messages"),
            "bytes_sent_per_s": rate("message_bytes_sent"),
            "resident_mb": spread([size / 1e6 for size in self.after["resident_bytes"].values()]),
            "connections": spread(list(self.after["connections_open"].values())),
        }


def spread(values: list[float]) -> dict:
    return {"median": round(statistics.median(values), 2), "most": round(max(values), 2)}


def _process_meters(pid: int) -> dict[str, float]:
    # Clock ticks are too coarse for an idle node. This misses threads that have ended, and those only carried blobs.
    cpu_ns = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            cpu_ns += int((thread / "schedstat").read_text().split()[0])
    return {"cpu_s": cpu_ns / 1e9, "resident_bytes": psutil.Process(pid).memory_info().rss}


@contextlib.contextmanager
def started(nodes: int, copies: int, durability: str) -> Iterator[tuple[Crowd, float]]:
    """A new cluster, and the seconds until it could bear the loss of any node."""
    with tempfile.TemporaryDirectory(prefix="upwell-crowd-", dir="/var/tmp") as folder:
        crowd, began = Crowd(folder), time.monotonic()
        crowd.command("up", f"--nodes={nodes}", "--cpus=1", f"--copies={copies}", f"--durability={durability}")
        try:
            yield crowd, time.monotonic() - began
        finally:
            crowd.command("down")
