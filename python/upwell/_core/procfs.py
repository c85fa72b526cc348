"""Reads `/proc`. The caller decides whether that is recorded."""

from __future__ import annotations

import contextlib
import functools
import io
import itertools
import os
import re
from collections.abc import Iterator
from typing import NamedTuple

from upwell._native import read_without_yielding

_ESCAPE = re.compile(rb"\\([0-7]{3})")

_LISTENING = b"0A"


class Stat(NamedTuple):
    state: bytes
    parent: int
    started_ticks: int

    @classmethod
    def parse(cls, text: bytes) -> Stat:
        state, parent, *rest = text.rpartition(b")")[2].split()  # The name comes first, and may contain anything.
        return cls(state, int(parent), int(rest[17]))

    @classmethod
    def of(cls, pid: int) -> Stat:
        with open(f"/proc/{pid}/stat", "rb") as file:
            return cls.parse(file.read())


class Region(NamedTuple):
    """A line of `maps`."""

    start: int
    end: int
    access: str
    offset: int
    device: int
    inode: int
    name: str


class Mount(NamedTuple):
    device: str
    """As `major:minor`."""
    root: str
    point: str
    kind: str


def read(name: str, process: int | str = "self") -> bytes:
    with io.FileIO(f"/proc/{process}/{name}") as file:
        return file.readall()


def boot_id() -> str:
    """With its newline, since digests of that have been stored."""
    with open("/proc/sys/kernel/random/boot_id") as file:
        return file.read()


def processes() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def children(process: int | str = "self") -> list[int]:
    """Of all its threads. It keeps the interpreter's lock while it reads."""
    found: list[int] = []
    for thread in os.listdir(f"/proc/{process}/task"):
        with contextlib.suppress(OSError):  # That thread has ended.
            found += map(int, read_without_yielding(f"/proc/{process}/task/{thread}/children").split())
    return found


def descriptors(process: int | str = "self") -> list[int]:
    """For this process, one of them was the listing's own."""
    return list(map(int, os.listdir(f"/proc/{process}/fd")))


def link_to(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"


def others_ports() -> frozenset[int]:
    """Those of TCP on which another process listens, in this one's network."""
    ports, own = set(), set()
    for descriptor in descriptors():
        with contextlib.suppress(OSError):
            own.add(os.fsencode(os.readlink(link_to(descriptor))))
    for table in "net/tcp", "net/tcp6":
        with contextlib.suppress(FileNotFoundError), io.BufferedReader(io.FileIO(f"/proc/self/{table}")) as lines:
            rows = map(bytes.split, itertools.islice(lines, 1, None))
            listeners = itertools.takewhile(lambda it: it[3] == _LISTENING, rows)  # They come first.
            ports |= {int(row[1].rpartition(b":")[2], 16) for row in listeners if b"socket:[%s]" % row[9] not in own}
    return frozenset(ports)


def own_addresses() -> set[str]:
    """Of IPv4, in this process's network."""
    return {it.decode() for it in re.findall(rb"-- ([\d.]+)\n\s+/32 host LOCAL", read("net/fib_trie"))}


def open_paths() -> set[str]:
    return {os.path.realpath(link_to(descriptor)) for descriptor in descriptors()}


def regions(containing: str = "") -> Iterator[Region]:
    """Of this process. Only the lines that have that text are parsed."""
    for line in os.fsdecode(read("maps")).split("\n"):
        if line and containing in line:
            span, access, offset, device, inode, *name = line.split(maxsplit=5)
            start, end, major, minor = (int(it, 16) for it in (*span.split("-"), *device.split(":")))
            yield Region(start, end, access, int(offset, 16), os.makedev(major, minor), int(inode), "".join(name))


def mounts() -> list[Mount]:
    return _parse_mounts(read_without_yielding("/proc/self/mountinfo"))


@functools.lru_cache(1)
def _parse_mounts(table: bytes) -> list[Mount]:
    def unescape(field: bytes) -> str:
        return os.fsdecode(_ESCAPE.sub(lambda it: bytes([int(it[1], 8)]), field))

    rows = [(*line.split()[2:5], line.partition(b" - ")[2].split()[0]) for line in table.splitlines()]
    return [Mount(*map(unescape, row)) for row in rows]
