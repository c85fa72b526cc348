"""What the operating system says of each node, and what the bare network does meanwhile."""

import contextlib
import importlib
import socket
import time
from collections.abc import Callable
from typing import TypeVar

import numpy as np
import psutil

from ..training import clock
from . import histogram

T = TypeVar("T")

ECHO_PORT = 7599
# Connections are counted this long before the end, at which every node reports to the driver's.
CONNECTIONS_LEAD_S = 1.0
PING_GAP_S = 0.01
PING_TIMEOUT_S = 1.0


def _sleep_until(at_s: float) -> None:
    time.sleep(max(0, at_s - clock.wall()))


def _node_process() -> psutil.Process:
    return next(parent for parent in psutil.Process().parents() if "upwell._worker" not in parent.cmdline())


def _card_of(host: str) -> str:
    """Only one, since a packet that goes through a tunnel is counted by several."""
    cards = psutil.net_if_addrs().items()
    return next((name for name, addresses in cards if any(it.address == host for it in addresses)), "lo")


def costs(host: str, start_s: float, end_s: float) -> dict[str, float]:
    """The node's own process, workers aside. Traffic, and what is named so, is the whole machine's."""
    node, card = _node_process(), _card_of(host)

    def counters() -> np.ndarray:
        sent = psutil.net_io_counters(pernic=True)[card]
        times = psutil.cpu_times()
        busy_s = (sum(times) - times.idle - times.iowait) / psutil.cpu_count()
        return np.array([clock.wall(), sum(node.cpu_times()[:2]), busy_s, sent.packets_sent, sent.bytes_sent])

    _sleep_until(start_s)
    before = counters()
    _sleep_until(end_s - CONNECTIONS_LEAD_S)
    connections = len(node.net_connections("tcp"))
    _sleep_until(end_s)
    took_s, *used = counters() - before
    rates = zip(("cores", "machine_busy", "packets_per_s", "bytes_per_s"), used, strict=True)
    memory = node.memory_info()
    return {name: float(amount / took_s) for name, amount in rates} | {
        "memory_mb": (memory.rss - memory.shared) / 1e6,
        "machine_memory_mb": (psutil.virtual_memory().total - psutil.virtual_memory().available) / 1e6,
        "connections": connections,
    }


def spread(all_costs: list[dict[str, float]]) -> dict[str, dict[str, float]]:
    columns = {name: [costs[name] for costs in all_costs] for name in all_costs[0]}
    return {
        name: {"median": round(float(np.median(column)), 3), "most": round(max(column), 3)}
        for name, column in columns.items()
    }


def without_engine(engine: str, probe: Callable[..., T], *args: object) -> T:
    """Or Upwell would save the task ahead of each datagram, and the round trip would not be the bare network's."""
    with importlib.import_module(engine).unrecorded(saves=False) if engine == "upwell" else contextlib.nullcontext():
        return probe(*args)


def echo(host: str, end_s: float) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        server.bind((host, ECHO_PORT))
        server.settimeout(PING_TIMEOUT_S)
        while clock.wall() < end_s + PING_TIMEOUT_S:
            try:
                server.sendto(*server.recvfrom(64))
            except TimeoutError:
                continue


def ping(host: str, start_s: float, end_s: float) -> np.ndarray:
    """A histogram of round trips between two Python processes. A lost packet counts as the timeout."""
    trips_ms = []
    _sleep_until(start_s)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(PING_TIMEOUT_S)
        while clock.wall() < end_s:
            message, sent_s = len(trips_ms).to_bytes(8, "little"), clock.monotonic()
            client.sendto(message, (host, ECHO_PORT))
            try:
                while client.recv(64) != message:
                    pass
            except TimeoutError:
                pass
            trips_ms.append((clock.monotonic() - sent_s) * 1e3)
            time.sleep(PING_GAP_S)
    return histogram.of(np.array(trips_ms))
