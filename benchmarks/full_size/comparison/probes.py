"""What the machines themselves give while a job runs: the bare round trip, a bare sync, and the kernel's counters."""

import contextlib
import mmap
import os
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import psutil

from ..barrier import connect

ECHO_PORT = 7691
ROUND_TRIP_GAP_S = 0.02
SYNC_GAP_S = 0.05
COUNTERS_GAP_S = 0.25
# A node's own thread asks for the same, so the probes wait for a core no longer than it does.
NICE = -10


class Probes:
    """Every host echoes for the one before it, and times the one after it."""

    def __init__(self, addresses: list[str], index: int, folder: Path):
        listener = socket.create_server((addresses[index], ECHO_PORT))
        self._link = _without_delay(connect(addresses[(index + 1) % len(addresses)], ECHO_PORT))
        _in_background(_echo, _without_delay(listener.accept()[0]))
        interface = _interface_of(addresses[index])
        self._block = mmap.mmap(-1, mmap.PAGESIZE)
        self._file = _open_for_syncs(folder / "probe")
        self._samples: dict[str, list[tuple]] = {"round_trip": [], "sync": [], "counters": []}
        _in_background(self._repeat, "round_trip", ROUND_TRIP_GAP_S, lambda: _timed_ms(self._round_trip))
        _in_background(self._repeat, "sync", SYNC_GAP_S, lambda: _timed_ms(self._sync))
        _in_background(self._repeat, "counters", COUNTERS_GAP_S, lambda: counters(interface))

    def between(self, start_s: float, end_s: float) -> dict[str, list]:
        return {
            name: [sample for at_s, sample in list(samples) if start_s <= at_s < end_s]
            for name, samples in self._samples.items()
        }

    def _repeat(self, name: str, gap_s: float, measure: Callable) -> None:
        while True:
            self._samples[name].append((time.time(), measure()))
            time.sleep(gap_s)

    def _round_trip(self) -> None:
        self._link.sendall(b".")
        self._link.recv(1)

    def _sync(self) -> None:
        os.pwrite(self._file, self._block, 0)


def counters(interface: str) -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {
        "at_s": time.monotonic(),
        "ticks": user + nice + system + idle + iowait + irq + softirq + stolen,
        "idle": idle + iowait,
        "stolen": stolen,
        "packets": psutil.net_io_counters(pernic=True)[interface].packets_sent,
    }


def summary(hosts: list[dict[str, list]]) -> dict:
    """Of every host's `Probes.between`."""
    spans = [(counted[0], counted[-1]) for host in hosts if len(counted := host["counters"]) > 1]

    def rise(name: str) -> float:
        return sum(last[name] - first[name] for first, last in spans)

    def percentiles(name: str) -> dict[str, float]:
        p50, p99 = np.percentile([ms for host in hosts for ms in host[name]] or [np.nan], [50, 99]).round(2)
        return {"p50_ms": p50, "p99_ms": p99}

    shares = {name: round(rise(name) / max(1, rise("ticks")), 4) for name in ("idle", "stolen")}
    packets = {"packets_per_host_s": round(rise("packets") / (rise("at_s") or 1))}
    return {"round_trip": percentiles("round_trip"), "sync": percentiles("sync"), **shares, **packets}


def _interface_of(address: str) -> str:
    owners = {own.address: name for name, addresses in psutil.net_if_addrs().items() for own in addresses}
    return owners.get(address, "lo")


def _open_for_syncs(path: Path) -> int:
    flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
    try:
        return os.open(path, flags | os.O_DIRECT)
    except OSError:  # Some file systems insist on their cache.
        return os.open(path, flags)


def _timed_ms(action: Callable[[], None]) -> float:
    start_s = time.perf_counter()
    action()
    return round((time.perf_counter() - start_s) * 1e3, 3)


def _echo(link: socket.socket) -> None:
    while byte := link.recv(1):
        link.sendall(byte)


def _without_delay(link: socket.socket) -> socket.socket:
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def _in_background(work: Callable, *args) -> None:
    def run() -> None:
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), NICE)
        with contextlib.suppress(ConnectionError):  # The other host has finished.
            work(*args)

    threading.Thread(target=run, daemon=True).start()
