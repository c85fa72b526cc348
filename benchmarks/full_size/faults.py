"""The faults that one run of the main job meets, and whom they strike."""

import dataclasses
import math
import random
import signal
import time
from dataclasses import dataclass

from . import network, witness
from .host import RACKS, Host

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
    """Hosts, by their places in the list. None is struck twice. The first has the drivers, and loses only a leader."""

    lose_a_node: dict[int, int]
    """With the slot of that node."""
    die: list[int]
    are_cut_off: list[int]

    @staticmethod
    def draw(hosts: int, nodes_each: int, seed: int, leaders: dict[int, int]) -> "Victims":
        """The nodes that die include the `leaders`, and the hosts that die are one of the largest racks."""
        chance = random.Random(seed)
        racks = [rack for first in range(1, RACKS) if leaders.keys().isdisjoint(rack := range(first, hosts, RACKS))]
        die = chance.choice([rack for rack in racks if len(rack) == len(racks[0])])
        others = [index for index in range(1, hosts) if index not in die and index not in leaders]
        chance.shuffle(others)
        deaths, cut_off = (math.ceil(round(hosts * it, 6)) for it in (DEAD_SHARE * nodes_each, CUT_OFF_SHARE))
        bereft = sorted(others.pop() for _ in range(deaths - len(leaders)))
        return Victims(leaders | {it: it % nodes_each for it in bereft}, list(die), sorted(others[:cut_off]))


def suffer(host: Host, victims: Victims, timetable: Timetable, start_s: float) -> dict | None:
    """This host's part. The dead are frozen, so they close no connection. A host that is cut off gives testimony."""
    is_cut_off = host.index in victims.are_cut_off
    if host.index in victims.die:
        host.signal_all(signal.SIGSTOP, start_s + timetable.machines_die)
        return None
    if host.index in victims.lose_a_node:
        host.signal_all(signal.SIGSTOP, start_s + timetable.nodes_die, slots=[victims.lose_a_node[host.index]])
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
        host.signal_all(signal.SIGKILL, slots=[victims.lose_a_node[host.index]])
    time.sleep(1)
    host.up()
