"""The faults that one run of the main job meets, and whom they strike."""

import dataclasses
import math
import random
import signal
import time
from dataclasses import dataclass

from ..climb import witness
from ..climb.host import Host
from . import network

DEAD_SHARE = 50 / 2000
CUT_OFF_SHARE = 0.1
WITNESS_MARGIN_S = 5


@dataclass(frozen=True)
class Timetable:
    """In seconds from the start of measuring."""

    nodes_die: int = 12
    machines_die: int = 30
    cut: int = 48
    heal: int = 78
    end: int = 90

    def scaled(self, factor: float) -> "Timetable":
        return Timetable(*(round(seconds * factor) for seconds in dataclasses.astuple(self)))


@dataclass(frozen=True)
class Victims:
    """Hosts, by their places in the list. No host is struck twice, and never the first, which has the drivers."""

    lose_a_node: list[int]
    die: list[int]
    are_cut_off: list[int]

    @staticmethod
    def draw(hosts: int, nodes_each: int, seed: int) -> "Victims":
        others = iter(random.Random(seed).sample(range(1, hosts), hosts - 1))
        shares = DEAD_SHARE * nodes_each, DEAD_SHARE, CUT_OFF_SHARE
        return Victims(*(sorted(next(others) for _ in range(math.ceil(round(hosts * it, 6)))) for it in shares))


def suffer(host: Host, victims: Victims, timetable: Timetable, start_s: float) -> dict | None:
    """This host's part. The dead are frozen, so they close no connection. A host that is cut off gives testimony."""
    is_cut_off = host.index in victims.are_cut_off
    if host.index in victims.die:
        host.signal_all(signal.SIGSTOP, start_s + timetable.machines_die)
        return None
    if host.index in victims.lose_a_node:
        host.signal_all(signal.SIGSTOP, start_s + timetable.nodes_die, slots=[_doomed_slot(host)])
    beyond = [host.ip(index) for index in range(len(host.names)) if (index in victims.are_cut_off) != is_cut_off]
    testimony = None
    if is_cut_off:
        seconds = timetable.heal - timetable.cut + 2 * WITNESS_MARGIN_S
        testimony = witness.start(host.own_address, start_s + timetable.cut - WITNESS_MARGIN_S, seconds)
    time.sleep(max(0, start_s + timetable.cut - time.time()))
    with network.silent_towards(beyond):
        time.sleep(max(0, start_s + timetable.heal - time.time()))
    return testimony and testimony()


def revive(host: Host, victims: Victims) -> None:
    if host.index in victims.die:
        host.signal_all(signal.SIGKILL)
    elif host.index in victims.lose_a_node:
        host.signal_all(signal.SIGKILL, slots=[_doomed_slot(host)])
    time.sleep(1)
    host.up()


def _doomed_slot(host: Host) -> int:
    return host.index % host.nodes_each
