"""What has become of the job of `upwell slurm --resume`. Its cluster is its own, so all that is listed there counts."""

from __future__ import annotations

import contextlib
import json
import sys
import time
from typing import Any, NamedTuple

from upwell._native import listing

LINGER_S = 120
"""For calls to actors. One that loops would otherwise keep the allocation."""
_GAP_S = 0.3
_QUIET_ROUNDS = 3
"""What is on its way between two nodes is seen at neither."""
_DELETED_STATUS = 1
"""That of a job which has been stopped."""


class Outcome(NamedTuple):
    status: int
    is_deleted: bool


class _Unknown(Exception):
    """Some node has not answered."""


def _rows(address: str, things: str, driver: str | None = None) -> list[dict[str, Any]]:
    try:
        found = json.loads(listing(address, things, driver))
    except ConnectionError as error:
        raise _Unknown from error
    if found["silent"]:
        raise _Unknown
    return list(found["rows"])


def _named(rows: list[dict[str, Any]], name: str) -> dict[str, Any] | None:
    return next((row for row in rows if row.get("name") == name and row.get("owner")), None)


def is_listed(address: str, name: str) -> bool | None:
    """None while that cannot be told."""
    with contextlib.suppress(_Unknown):
        return _named(_rows(address, "jobs"), name) is not None
    return None


def _has_work(address: str, row: dict[str, Any], *, counts_calls: bool) -> bool:
    """A detached actor would keep the allocation for ever, and so would those of a driver that is left running."""
    if row.get("owner") and row["exit_status"] is None:
        return True
    if not any(it["running"] + it["waiting"] for it in row.get("functions", ())):
        return False
    kinds = ["tasks", "actors"] if row["owner"] else ["tasks"]
    work = (it for things in kinds for it in _rows(address, things, row["driver"]))
    return any(it["state"] != "dead" and (counts_calls or not it["is_call"]) for it in work)


def await_outcome(address: str, name: str) -> Outcome:
    """For when the script has ended. Returns once its tasks have too, and any jobs that it has submitted."""
    quiet_rounds, busy_rounds = 0, 0
    while True:
        try:
            rows = _rows(address, "jobs")
            ends_s = [row["ended_s"] for row in rows if row.get("owner") and row["ended_s"]]
            counts_calls = time.time() < max(ends_s, default=0) + LINGER_S
            is_busy = any(_has_work(address, row, counts_calls=counts_calls) for row in rows)
        except _Unknown:
            quiet_rounds = 0
        else:
            job = _named(rows, name)
            quiet_rounds, busy_rounds = (0, busy_rounds + 1) if is_busy else (quiet_rounds + 1, busy_rounds)
            if quiet_rounds == _QUIET_ROUNDS:
                return Outcome(job["exit_status"] if job else _DELETED_STATUS, is_deleted=not job)
            if is_busy and busy_rounds == _QUIET_ROUNDS and job and job["exit_status"] is not None:
                advice = "`upwell list tasks` shows it, and `upwell stop` ends it"
                print(f"upwell: the script has ended, and its work goes on. {advice}.", file=sys.stderr, flush=True)
        time.sleep(_GAP_S * (1 + min(busy_rounds, _QUIET_ROUNDS) * (quiet_rounds == 0)))
