"""What a program can see of its own run: traces, and a progress bar."""

from __future__ import annotations

import json
import os
import sys
import time
from collections.abc import Iterable
from typing import Any, TypeVar

from upwell._core.objects import get, wait
from upwell._core.process import current_address
from upwell._native import ObjectRef, sampled_spans

T = TypeVar("T")

_BAR_CELLS = 30
_REDRAW_S = 0.2
_REDRAW_IN_A_LOG_S = 10.0


def timeline(filename: str | os.PathLike[str] | None = None) -> list[dict[str, Any]] | None:
    """Writes a trace that ui.perfetto.dev opens or, without a file name, returns its events.

    Each node gives the last 2,048 runs that it has sampled: all of a small program's, and otherwise about a hundred a
    second, and every long one. A process in the trace is a node, and a thread is a worker.
    """
    spans = _spans()
    nodes = {node: number for number, node in enumerate(sorted({span["node"] for span in spans}), 1)}
    events: list[dict[str, Any]] = [
        {"ph": "M", "name": "process_name", "pid": number, "args": {"name": f"node {node}"}}
        for node, number in nodes.items()
    ]
    events += (
        {
            "ph": "X",
            "cat": "task",
            "name": span["function"],
            "pid": nodes[span["node"]],
            "tid": span["worker"],
            "ts": round(span["end_s"] * 1e6) - span["took_us"],
            "dur": span["took_us"],
            "args": {"id": span["id"]},
        }
        for span in spans
    )
    if filename is None:
        return events
    with open(filename, "w") as file:
        json.dump(events, file)
    return None


def export_spans(tracer: Any, since: float = 0.0) -> float:
    """Gives an OpenTelemetry tracer the runs that `timeline` would show, if they ended after the Unix time `since`.

    Returns the time to pass next, so as to go on from here.
    """
    until = time.time()
    for span in _spans():
        if since < span["end_s"] <= until:
            end_ns = round(span["end_s"] * 1e9)
            attributes = {"upwell.id": span["id"], "upwell.node": span["node"], "upwell.worker": span["worker"]}
            start_ns = end_ns - span["took_us"] * 1000
            tracer.start_span(span["function"], start_time=start_ns, attributes=attributes).end(end_ns)
    return until


def _spans() -> list[dict[str, Any]]:
    return json.loads(sampled_spans(current_address()))  # type: ignore[no-any-return]


def progress(refs: Iterable[ObjectRef[T]], label: str = "") -> list[T]:
    """As `get`, with a progress bar on standard error meanwhile. An error is raised only once all have ended."""
    refs = list(refs)
    pending = list(dict.fromkeys(refs))
    total, began, is_live = len(pending), time.monotonic(), sys.stderr.isatty()
    while pending:
        _, pending = wait(pending, num_returns=len(pending), timeout=_REDRAW_S if is_live else _REDRAW_IN_A_LOG_S)
        bar = _bar(total - len(pending), total, time.monotonic() - began)
        ending = "\x1b[K\r" if is_live and pending else "\x1b[K\n" if is_live else "\n"
        print(f"{label} {bar}".lstrip(), end=ending, file=sys.stderr, flush=True)
    return get(refs)


def _bar(done: int, total: int, elapsed_s: float) -> str:
    left = f", about {elapsed_s * (total - done) / done:.0f} s left" if 0 < done < total else ""
    return f"[{'#' * (_BAR_CELLS * done // total):<{_BAR_CELLS}}] {done}/{total} in {elapsed_s:.0f} s{left}"
