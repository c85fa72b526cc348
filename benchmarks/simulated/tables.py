"""The figures, as one page of Markdown."""

from collections.abc import Callable

from .results import Report, Results, count, rate, settled, share, worst_second

Rows = dict[str, Callable[[Report], object]]

#: What sending or receiving a packet cost a virtual machine outside its node, in the kernel and a tunnel.
TUNNEL_PACKET_US = 60

HEADING = """# Simulated figures

Written by `make scale`. **Every figure here is simulated.** [reports/](reports) has each run's command and counts.
They need not be of one commit, or of one model: for those checked in, `journal/first-scale-runs.md` says which.
Where a cell has two numbers, they are the median node's and the busiest node's."""


def _pair(figure: Callable[[Report, str], float]) -> Callable[[Report], str]:
    return lambda report: " / ".join(_text(figure(report, which)) for which in ["median", "most"])


def _beyond_idle(report: Report, change: str, name: str, which: str) -> float:
    return count(report[change], name, which) - rate(report["idle"], name, which) * report[change]["seconds"]


def _chains_back(report: Report) -> str:
    back = report["chains_back_s"]
    return (
        _text(max(back)) if len(back) == report["chains_read"] else f"{len(back)} of {report['chains_read']} by the end"
    )


LOAD: Rows = {
    "Steps checked a second": lambda it: rate(it["load"], "steps"),
    "Tasks checked a second": lambda it: rate(it["load"], "tasks"),
    "Node's thread, % busy": _pair(lambda it, which: rate(it["load"], "node_cpu_us", which) / 1e4),
    "Messages a second": _pair(lambda it, which: rate(it["load"], "messages", which)),
    "Messages, MB a second": _pair(lambda it, which: rate(it["load"], "message_bytes", which) / 1e6),
    "Blobs sent, MB a second": _pair(lambda it, which: rate(it["load"], "blob_bytes_sent", which) / 1e6),
    "Heap, MB": lambda it: it["heap_bytes"] and _pair(lambda it, which: it["heap_bytes"][which] / 1e6)(it),
    "Peers talked to": _pair(lambda it, which: it["peers"][which]),
    "Step overhead p99, ms": lambda it: it["load"]["step_overhead"]["p99_ms"],
    "Task overhead p99, ms": lambda it: it["load"]["task_overhead"]["p99_ms"],
    "Global schedulers": lambda it: len(it["schedulers"]),
    "Tasks that they gave credit for, %": lambda it: 100 * count(it["load"], "credit") / _offered(it),
    "The most that one did, %": lambda it: 100 * count(it["load"], "credit", "most") / _offered(it),
    "Busiest shard's submissions, in even shares": lambda it: share(it["load"], "submissions") * it["load"]["nodes"],
    "Nodes expelled": lambda it: count(it["load"], "restarts"),
}
FORECAST: Rows = {
    "Steps checked a second": lambda it: rate(it["load"], "steps"),
    "Tasks checked a second, rewards included": lambda it: rate(it["load"], "tasks"),
    "Useful cores of a machine": lambda it: rate(it["load"], "useful_us") / 1e6 / it["load"]["nodes"],
    **{
        f"{kind.title()} overhead p50, p99, p99.9, ms": lambda it, kind=kind: ", ".join(
            map(_text, it["load"][f"{kind}_overhead"].values())
        )
        for kind in ["step", "task"]
    },
    "Node's thread, % busy": LOAD["Node's thread, % busy"],
    "Packets sent and received a second": _pair(lambda it, which: rate(it["load"], "packets", which)),
    "Cores that a tunnel would spend on them": _pair(
        lambda it, which: rate(it["load"], "packets", which) * TUNNEL_PACKET_US / 1e6
    ),
    "Blobs sent, MB a second": LOAD["Blobs sent, MB a second"],
    "Disk, MB a second": _pair(lambda it, which: rate(it["load"], "disk_bytes", which) / 1e6),
    "Syncs a second": _pair(lambda it, which: rate(it["load"], "syncs", which)),
    "Peers talked to": LOAD["Peers talked to"],
    "Nodes expelled": LOAD["Nodes expelled"],
}
COORDINATION: Rows = {
    "Tasks checked a second": lambda it: rate(it["load"], "tasks"),
    "Coordinator's messages a second, all nodes": lambda it: rate(it["load"], "coordination_messages"),
}
MEMBERSHIP: Rows = {
    "Seconds for all to join": lambda it: it["start"]["seconds"],
    "Idle: coordinator's messages a second": _pair(lambda it, which: rate(it["idle"], "coordination_messages", which)),
    **{
        f"One {change}: its {unit}, {whose}": lambda it, change=change, unit=unit, which=which: _beyond_idle(
            it, change, f"coordination_{unit}", which
        )
        for change in ["join", "death"]
        for unit, whose, which in [
            ("messages", "all nodes", "total"),
            ("bytes", "all nodes", "total"),
            ("messages", "busiest node", "most"),
        ]
    },
}
HOT_TITLES = {
    "weights": "Weights, by ID",
    "code": "Code, from one driver",
    "name": "A name",
    "reference": "A ref, by ID",
    "handed_down": "A ref, handed down by tasks",
}
HOT_THINGS: Rows = {
    "10 MB of weights: most sends by a node": lambda it: count(it["weights"], "blobs_sent", "most"),
    "1 MB of code: most sends by a node": lambda it: count(it["code"], "blobs_sent", "most"),
    **{
        f"{title}: {what}": figure
        for thing, title in HOT_TITLES.items()
        for what, figure in [
            ("seconds until all have it", lambda it, thing=thing: it[thing]["seconds"]),
            ("messages", _pair(lambda it, which, thing=thing: count(it[thing], "messages", which))),
        ]
    },
}
ACTOR_START: Rows = {
    "Actors": lambda it: it["actors"]["total"],
    "Seconds until all have answered": lambda it: it["start"]["seconds"],
    "Actors on a node": _pair(lambda it, which: it["actors"][which]),
}
RECOMPUTING: Rows = {
    "Seconds until the last chain is back": _chains_back,
    "Links recomputed": lambda it: it["recomputed"]["links"],
    "More than once": lambda it: it["recomputed"]["more_than_once"],
    "That nobody needed": lambda it: it["recomputed"]["needlessly"],
}
DISASTER: Rows = {
    "Machines killed": lambda it: len(it["victims"]),
    "Seconds until all are known dead": lambda it: it["detected_s"],
    "Seconds of work lost": lambda it: it["work_lost_s"],
    "Longest that an actor stood still, s": lambda it: it["stall_s"]["most"],
    "Actors that are not back by the end": lambda it: it["simulators_still_stalled"],
    "Worst second from detection on, % of the old rate": lambda it: 100 * worst_second(it),
    **RECOMPUTING,
    "Most moves of a task": lambda it: it["most_moves"],
    "Seconds until every shard has all its copies": lambda it: it["restored_s"],
    "Blobs received at the peak, MB a second": _pair(
        lambda it, which: max(rate(period, "blob_bytes_received", which) for period in it["timeline"]) / 1e6
    ),
    "A put of 10 MB, p99 in ms: before; worst after detection": lambda it: "; ".join(
        [_text(it["before"]["large_put"]["p99_ms"]), _text(max(p["large_put"]["p99_ms"] for p in settled(it)))]
    ),
    "Survivors expelled": lambda it: sum(count(period, "restarts") for period in it["timeline"]),
}
OLD_ACTORS: Rows = {
    "Seconds until it answers": lambda it: it["return_s"],
    "Calls replayed": lambda it: count(it["recovery"], "calls_replayed"),
}

SECTIONS: list[str | tuple[str, str, Rows]] = [
    "## The main job at the largest size",
    ("forecast", "With rewards, and the tasks on top", FORECAST),
    ("forecast-disaster", "Machines die, at random", DISASTER),
    "## Nothing sees every task\n\n![Costs of a node](nodes.svg)",
    ("steady", "Full load, by nodes", LOAD),
    ("steady-top-down", "Undefended: one scheduler places every task", LOAD),
    ("skewed", "Skewed, with tasks of 20 ms", LOAD),
    ("undeclared", "Nothing declared", LOAD),
    ("rate", "By tasks a second on each node", COORDINATION),
    "![Hot things](hot.svg)",
    ("membership", "Membership, by nodes", MEMBERSHIP),
    ("membership-no-trees", "Undefended: the leader tells everyone", MEMBERSHIP),
    ("hot-things", "Hot things, by nodes", HOT_THINGS),
    ("hot-things-no-trees", "Undefended: everyone asks the source", HOT_THINGS),
    ("actor-start", "One driver starts every actor, by nodes", ACTOR_START),
    "## Machines die together\n\n![The disaster](disaster.svg)",
    ("disaster", "By choice of victims", DISASTER),
    ("disaster-unrationed", "Undefended: lineage is not cut, and nothing is rationed", DISASTER),
    ("depth", "One idle machine of 40, by depth of chain", RECOMPUTING),
    ("depth-unrationed", "Undefended, by depth of chain", RECOMPUTING),
    "## Old actors\n\n![Old actors](old-actors.svg)",
    ("old", "By calls behind it", OLD_ACTORS),
    ("old-unpicklable", "Undefended: no checkpoints", OLD_ACTORS),
    ("old-hundred", "A hundred on one machine, by microseconds a call", OLD_ACTORS),
]


def _offered(report: Report) -> float:
    return report["tasks_offered_per_s"] * report["load"]["seconds"]


def _text(figure: object) -> str:
    if isinstance(figure, int | float):
        return f"{figure:,.0f}" if abs(figure) >= 100 else f"{figure:.3g}"
    return "-" if figure is None else str(figure)


def _table(curve: dict[int | str, Report], title: str, rows: Rows) -> str:
    lines = [[title, *map(_text, curve)], ["---"] * (len(curve) + 1)]
    lines += [[label, *(_text(figure(report)) for report in curve.values())] for label, figure in rows.items()]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def render(results: Results) -> str:
    parts = [it if isinstance(it, str) else _table(results.curve(it[0]), *it[1:]) for it in SECTIONS]
    failures = [f"The run `{name}` did not finish: {why}" for name, why in results.failures().items()]
    return "\n\n".join([HEADING, *parts, *failures]) + "\n"
