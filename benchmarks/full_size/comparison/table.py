"""The runs as Markdown."""

import math
import statistics
from collections.abc import Callable

from ...shapes.shapes import SHAPES


def render(runs: list[dict]) -> str:
    jobs = [run for run in runs if "training" in run]
    shapes = {run["mode"]: run["shapes"] for run in runs if "shapes" in run}
    tables = ([_main_job(jobs)] if jobs else []) + ([_shapes(shapes)] if shapes else [])
    return "\n\n".join(_markdown(*table) for table in tables)


def _main_job(runs: list[dict]) -> list[list[str]]:
    """Each cell is the median, with the worst run in brackets."""
    columns: dict[str, tuple[Callable[[dict], float | None], Callable, str]] = {
        "Utilisation": (lambda run: run["training"]["utilisation"], min, ".1%"),
        "Task p99, ms": (lambda run: run["training"]["task_overhead"]["p99_ms"], max, ",.1f"),
        "Actor call p99, ms": (lambda run: run["training"]["actor_overhead"]["p99_ms"], max, ",.1f"),
        "Bare round trip: p50": (lambda run: run["machines"]["round_trip"]["p50_ms"], max, ".1f"),
        "p99": (lambda run: run["machines"]["round_trip"]["p99_ms"], max, ".1f"),
        "Bare sync: p50": (lambda run: run["machines"]["sync"]["p50_ms"], max, ".1f"),
        "Packets a host sends a second": (lambda run: run["machines"]["packets_per_host_s"], max, ",.0f"),
        "Stolen": (lambda run: run["machines"]["stolen"], max, ".1%"),
    }
    rows = [["", *columns]]
    for mode in dict.fromkeys(run["mode"] for run in runs):
        rows.append([mode])
        for figure, worst, form in columns.values():
            values = [math.inf if (it := figure(run)) is None else it for run in runs if run["mode"] == mode]
            rows[-1].append(f"{statistics.median(values):{form}} ({worst(values):{form}})")
    return rows


def _shapes(modes: dict[str, dict]) -> list[list[str]]:
    names = [name for name in SHAPES if all(name in figures for figures in modes.values())]
    rates = {mode: [figures[name]["per_s"] for name in names] for mode, figures in modes.items()}
    rows = [["Per second", *modes]]
    rows += [[name, *(f"{rate:,}" for rate in row)] for name, *row in zip(names, *rates.values(), strict=True)]
    if "ray" in rates:
        means = [statistics.geometric_mean(own) / statistics.geometric_mean(rates["ray"]) for own in rates.values()]
        rows.append(["Geometric mean, over Ray's", *(f"{mean:.2f}" for mean in means)])
    return rows


def _markdown(head: list[str], *rows: list[str]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (head, ["---"] * len(head), *rows))
