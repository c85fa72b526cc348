"""Asks a cluster that this process may not be connected to. It has one session at most, so a child connects."""

from __future__ import annotations

import json
import subprocess
import sys
from collections.abc import Callable
from typing import Any

import upwell
from upwell import _launch
from upwell._as_ray import listings
from upwell._core.process import process
from upwell._core.recording import replayed, site_of, unrecorded

_QUESTIONS: dict[str, Callable[[], Any]] = {
    "nodes": upwell.nodes,
    "groups": lambda: upwell.util.placement_group_table(),
}


def is_own(address: str | None) -> bool:
    return listings.is_connected() and listings.named(address) in (None, process.address)


def ask(address: str | None, question: str) -> Any:
    if is_own(address):
        return _QUESTIONS[question]()

    @unrecorded()
    def ask_child() -> Any:
        command = _launch.command(__name__, listings.address_of(address), question)
        if (done := subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)).returncode:
            raise ConnectionError(done.stderr.strip().rpartition("\n")[2])
        return json.loads(done.stdout)

    return replayed(site_of(question), ask_child)


if __name__ == "__main__":
    with upwell.init(sys.argv[1], log_to_driver=False):
        print(json.dumps(_QUESTIONS[sys.argv[2]]()))
