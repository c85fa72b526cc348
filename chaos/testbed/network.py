"""Hosts on one bridge, and what can go wrong between them."""

import contextlib
import itertools
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from chaos.testbed.sandbox import sh

SUBNET = "192.168.213"


class Host(NamedTuple):
    name: str
    ip: str

    def __repr__(self) -> str:
        return self.name

    def command(self, *command) -> list[str]:
        # `ip netns exec` would copy the mounts too, and so keep a disk from being unmounted.
        return ["nsenter", f"--net=/run/netns/{self.name}", *map(str, command)]


class Network:
    """The test bed itself is on the bridge, and no fault cuts it off."""

    def __init__(self) -> None:
        self.hosts: list[Host] = []
        self._tables = itertools.count()
        self._buckets: dict[tuple[str, ...], list[tuple]] = {}
        sh("ip", "link", "set", "lo", "up")
        sh("ip", "link", "add", "name", "switch", "up", "type", "bridge")
        sh("ip", "address", "add", f"{SUBNET}.254/24", "dev", "switch")

    def add_host(self, name: str) -> Host:
        host = Host(name, f"{SUBNET}.{len(self.hosts) + 1}")
        sh("ip", "netns", "add", name)
        sh("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "netns", name)
        sh("ip", "link", "set", "dev", name, "master", "switch", "up")
        sh("ip", "-n", name, "address", "add", f"{host.ip}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            sh("ip", "-n", name, "link", "set", device, "up")
        self.hosts.append(host)
        return host

    def others(self, hosts: list[Host]) -> list[Host]:
        return [host for host in self.hosts if host not in hosts]

    @contextlib.contextmanager
    def one_way(self, senders: list[Host], receivers: Iterable[Host], verdict: str = "drop") -> Iterator[None]:
        """Applies an nftables statement to packets as they arrive, so that senders learn nothing from their kernel."""
        table, sources = f"fault{next(self._tables)}", ", ".join(host.ip for host in senders)
        rules = f"chain arriving {{ type filter hook input priority 0; ip saddr {{ {sources} }} {verdict}; }}"
        with contextlib.ExitStack() as healing:
            for host in receivers:
                sh(*host.command("nft", "-f", "-"), stdin=f"table inet {table} {{\n{rules}\n}}\n")
                healing.callback(sh, *host.command("nft", "delete", "table", "inet", table))
            yield

    @contextlib.contextmanager
    def between(self, side: list[Host], other_side: list[Host], verdict: str = "drop") -> Iterator[None]:
        with self.one_way(side, other_side, verdict), self.one_way(other_side, side, verdict):
            yield

    @contextlib.contextmanager
    def lossy(self, host: Host, percent: int) -> Iterator[None]:
        """The switch drops what comes from the host or goes to it, so that senders learn nothing from their kernel."""
        table, verdict = f"fault{next(self._tables)}", f"numgen random mod 100 < {percent} drop"
        chains = (
            f"chain at_{hook} {{ type filter hook {hook} priority 0; {port} {host.name} ether type ip {verdict}; }}\n"
            for hook, port in (("prerouting", "iifname"), ("postrouting", "oifname"))
        )
        sh("nft", "-f", "-", stdin=f"table bridge {table} {{\n{''.join(chains)}}}\n")
        try:
            yield
        finally:
            sh("nft", "delete", "table", "bridge", table)

    def throttled(self, host: Host, mbit_s: int) -> contextlib.AbstractContextManager[None]:
        """What the host sends. Packets queue for up to half a second."""
        return self._shaped(host.command("tc"), "eth0", "rate", f"{mbit_s}mbit", "burst", "128kb", "latency", "500ms")

    @contextlib.contextmanager
    def delay_line(self, host: Host) -> Iterator[Callable[[float], None]]:
        """Passes the host's frames through a process. The function sets what that adds to a round trip, in ms."""
        near, far, side = (f"{end}{next(self._tables)}" for end in ("tap", "tap", "side"))
        command = [sys.executable, "-m", "chaos.testbed.delay", near, far]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as line:
            line.stdout.readline()
            sh("ip", "link", "add", "name", side, "up", "type", "bridge")
            for device in (near, far):
                sh("ip", "link", "set", "dev", device, "addrgenmode", "none")  # It would greet an end that is down.
                sh("ip", "link", "set", "dev", device, "up")
            for device, bridge in (far, side), (near, "switch"), (host.name, side):
                sh("ip", "link", "set", "dev", device, "master", bridge)
            try:
                yield lambda round_trip_ms: line.stdin.write(b"%f\n" % (round_trip_ms / 2000))
            finally:
                sh("ip", "link", "set", "dev", host.name, "master", "switch")
                sh("ip", "link", "delete", side)

    @contextlib.contextmanager
    def congested(self, hosts: list[Host], mbit_s: int, queue_ms: int) -> Iterator[None]:
        """Caps each host's link both ways. Packets queue for so long at each end, and then are dropped."""
        bucket = "rate", f"{mbit_s}mbit", "burst", "32kb", "limit", queue_ms * mbit_s * 125
        with contextlib.ExitStack() as healing:
            for host in hosts:
                # The queue would otherwise take or drop 64 kB at a time.
                sh(*host.command("ip", "link", "set", "dev", "eth0", "gso_max_size", 16_000))
                healing.enter_context(self._shaped(host.command("tc"), "eth0", *bucket))
                healing.enter_context(self._shaped(["tc"], host.name, *bucket))
            yield

    @contextlib.contextmanager
    def _shaped(self, tc: list[str], device: str, *bucket) -> Iterator[None]:
        """A device has one token bucket. Of faults that overlap on it, the latest decides."""
        buckets = self._buckets.setdefault((*tc, device), [])

        def apply() -> None:
            change = (
                ["replace", "dev", device, "root", "tbf", *buckets[-1]]
                if buckets
                else ["delete", "dev", device, "root"]
            )
            sh(*tc, "qdisc", *change)

        buckets.append(bucket)
        apply()
        try:
            yield
        finally:
            buckets.remove(bucket)
            apply()
