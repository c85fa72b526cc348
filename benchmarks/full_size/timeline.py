"""When each part of a recovery happened, by the nodes' logs. Those leave lines out when there are many of one kind."""

import bisect
import re
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from datetime import datetime
from pathlib import Path

EVENTS = {
    "heartbeats are slow": "round_trip_ms",
    "a turn of the node's loop took long": "delay_ms",
    "the node woke late": "delay_ms",
    "a neighbour is reported": "max_wait_ms",
    "there is a new leader": None,
    "a suspect has not answered in time": "max_wait_ms",
    "a suspect has answered": "after_ms",
    "a node has died": None,
    "a shard is saving again": "after_ms",
    "a shard is rebuilt": "took_ms",
    "has lost its node, and is sent on": None,
    "an actor is restored": "took_ms",
    "a node is slow": None,
}
"""Each with the figure in its line that is of interest."""
_LINE = re.compile(rf"^(\S+)Z .*?({'|'.join(EVENTS)})(.*)", re.MULTILINE)

Entry = tuple[float, str, int | None]


def read(logs: Iterable[Path], since_s: float) -> list[Entry]:
    entries = []
    for log in logs:
        for stamp, event, rest in _LINE.findall(log.read_text(errors="replace")):
            if (at_s := datetime.fromisoformat(stamp + "+00:00").timestamp()) >= since_s:
                figure = re.search(rf" {EVENTS[event]}=(\d+)", rest)
                entries.append((round(at_s, 2), event, figure and int(figure[1])))
    return entries


def sum_up(entries: Iterable[Entry], stages_s: Sequence[float]) -> list[dict]:
    """For the time from each of these moments to the next: the first, the median and the last of each kind of line."""
    stages: list[dict[str, list]] = [defaultdict(list) for _ in stages_s]
    for at_s, event, figure in sorted(entries, key=lambda entry: entry[0]):
        if (stage := bisect.bisect(stages_s, at_s) - 1) >= 0:
            stages[stage][event].append((at_s - stages_s[stage], figure))
    return [{event: _describe(event, lines) for event, lines in stage.items()} for stage in stages]


def _describe(event: str, lines: list[tuple[float, int | None]]) -> dict:
    times_s, figures = zip(*lines, strict=True)
    known = [figure for figure in figures if figure is not None]  # A frozen node's last line may be cut short.
    return {"lines": len(lines), "after_s": _range(times_s)} | ({EVENTS[event]: _range(known)} if known else {})


def _range(values: Sequence[float]) -> list[float]:
    return [round(pick(values), 2) for pick in (min, statistics.median, max)]
