"""The main job, or twice what can be carried, on machines of one CPU whose links are capped both ways."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import psutil

from benchmarks.envelope.rig import GB, Machine, Rig, family
from benchmarks.envelope.rows import row
from chaos.testbed.cluster import send

HTTP_PORT, HTTP_LIMIT_S = 8733, 60
# For starting, winding down and checking.
GRACE_S = 150
CENSUS_PERIOD_S = 2
SIMULATORS_EACH, WARM_UP_S, TRAINING_S, OVERLOAD_S = 20, 15, 30, 60


class Link(NamedTuple):
    mbit_s: int
    queue_ms: int = 50


class NarrowCluster:
    """A node on each host of the rig's network. The links are capped once every shard has its copies."""

    def __init__(self, rig: Rig, link: Link | None, is_pinned: bool = False) -> None:
        self._rig, self._hosts, cores = rig, rig.network.hosts, sorted(os.sched_getaffinity(0))
        self._machines = [
            Machine(rig, index + 1, [cores[index % len(cores)]] if is_pinned else cores, host)
            for index, host in enumerate(self._hosts)
        ]
        for machine, host in zip(self._machines, self._hosts, strict=True):
            machine.cpus, machine.flags = 1, [f"--http={host.ip}:{HTTP_PORT}"]
        rig.cleanup.callback(self._stop)
        rig.form(self._machines, GB)
        self._dropped_at_start = self._metric("copies_dropped_total")
        if link:
            rig.cleanup.enter_context(rig.network.congested(self._hosts, *link))

    def train(self, simulators_each: int, declared: bool, warm_up_s: float, seconds: float, kill: bool = False) -> dict:
        """The main job. With `kill`, the last machine dies half way."""
        flags = [f"--simulators={simulators_each * len(self._machines)}", f"--start-at={time.time() + warm_up_s}"]
        flags += ["--json", f"--seconds={seconds}", *["--declared"] * declared]
        if kill:
            flags.append(f"--fault={sys.executable} -m {__name__} {self._rig.living.pop().process.pid}")
        return self._watch("benchmarks.training", flags, warm_up_s + seconds + GRACE_S)

    def overload(self, limit: str, producers: str, seconds: float) -> dict:
        flags = [f"--limit={limit}", f"--producers={producers}", f"--seconds={seconds}"]
        return self._watch("benchmarks.envelope.overload", flags, 3 * seconds + GRACE_S)

    def _watch(self, module: str, flags: list[str], limit_s: float) -> dict:
        began_s, sent_before, most_threads = time.monotonic(), self._sent_bytes(), 0
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(self._run, module, flags, limit_s)
            while not running.done():
                most_threads = max(most_threads, self._threads())
                time.sleep(CENSUS_PERIOD_S)
        sent_bytes, dropped = self._sent_bytes() - sent_before, self._metric("copies_dropped_total")
        return running.result() | {
            # Only a node that was alive can have heard of its own death.
            "false_deaths": sum(machine.log.read_text().count("was declared dead") for machine in self._machines),
            "evictions": sum(count - self._dropped_at_start[number] for number, count in dropped.items()),
            "most_threads": most_threads,
            "held_back": sum(self._metric("held_back_total").values()),
            "repeated_share": round(sum(self._metric("blob_repeated_bytes_total").values()) / sent_bytes, 4),
            "mb_s_each_machine": round(sent_bytes / 1e6 / (time.monotonic() - began_s) / len(self._hosts), 1),
        }

    def _run(self, module: str, flags: list[str], limit_s: float) -> dict:
        """Runs a driver on the first machine, and returns the JSON that it prints last."""
        command = self._hosts[0].command(sys.executable, "-m", module, f"--address={self._machines[0].address}", *flags)
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=limit_s)
        except subprocess.TimeoutExpired:
            return {"right": False, "problems": ["it did not end"]}
        if not done.stdout:
            return {"right": False, "problems": [done.stderr[-2000:]]}
        warnings = sorted({line for line in done.stderr.splitlines() if "warning" in line.lower()})
        return {**json.loads(done.stdout.splitlines()[-1]), "warnings": warnings}

    def _threads(self) -> int:
        count = 0
        for process in (it for machine in self._machines for it in family(machine.process.pid)):
            with contextlib.suppress(psutil.NoSuchProcess):
                count += process.num_threads()
        return count

    def _sent_bytes(self) -> int:
        """A machine's sending is the receiving of its port on the bridge."""
        ports = psutil.net_io_counters(pernic=True)
        return sum(ports[host.name].bytes_recv for host in self._hosts)

    def _metric(self, name: str) -> dict[int, int]:
        """Of each node that is running, by its number."""
        opener, values = urllib.request.build_opener(urllib.request.ProxyHandler({})), {}
        for machine, host in zip(self._machines, self._hosts, strict=True):
            if machine.process.poll() is None:
                page = opener.open(f"http://{host.ip}:{HTTP_PORT}/metrics", timeout=HTTP_LIMIT_S).read()
                lines = (line for line in page.decode().splitlines() if line.startswith(f"upwell_{name} "))
                values[machine.number] = sum(int(line.split()[-1]) for line in lines)
        return values

    def _stop(self) -> None:
        """The next cluster on this network needs their ports."""
        for machine in self._machines:
            machine.signal(signal.SIGKILL)
            machine.process.wait()


def _cluster(rig: Rig, mbit_s: int, queue_ms: int = 50) -> NarrowCluster:
    for number in range(1, 5):
        rig.network.add_host(f"m{number}")
    return NarrowCluster(rig, Link(mbit_s, queue_ms) if mbit_s else None, is_pinned=True)


def _judge(rig: Rig, result: dict[str, Any]) -> None:
    rig.figures.update(result)
    assert result["right"], result["problems"]
    rig.target("false_deaths", result["false_deaths"], at_most=0)


@row(100)
def narrow_links(rig: Rig, mbit_s: int) -> None:
    """The main job on four machines with links of so many Mbit/s. Size 0 is the control."""
    _judge(rig, _cluster(rig, mbit_s).train(SIMULATORS_EACH, False, WARM_UP_S, TRAINING_S))


@row(100)
def narrow_links_and_a_death(rig: Rig, mbit_s: int) -> None:
    """The same, and a machine dies half way."""
    _judge(rig, _cluster(rig, mbit_s).train(SIMULATORS_EACH, False, WARM_UP_S, TRAINING_S, kill=True))


@row(1500)
def long_queues(rig: Rig, queue_ms: int) -> None:
    """The main job, declared deterministic, at 30 Mbit/s, where packets wait for so many ms at each end."""
    _judge(rig, _cluster(rig, 30, queue_ms).train(SIMULATORS_EACH, True, WARM_UP_S, TRAINING_S))


@row(OVERLOAD_S)
def too_many_tasks(rig: Rig, seconds: int) -> None:
    """A driver offers twice the tasks that the cores can run, for so many seconds."""
    _judge(rig, _cluster(rig, 0).overload("cores", "driver", seconds))


@row(OVERLOAD_S)
def too_many_values(rig: Rig, seconds: int) -> None:
    """Tasks offer twice the values that links of 100 Mbit/s can carry, for so many seconds."""
    _judge(rig, _cluster(rig, 100).overload("network", "tasks", seconds))


if __name__ == "__main__":
    send(family(int(sys.argv[1])), signal.SIGKILL)
