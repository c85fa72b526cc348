"""The rows of `upwell list`, for a program."""

from __future__ import annotations

import json
import os
import time
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import upwell
from upwell._core.process import current_address, process
from upwell._core.recording import replayed, site_of, unrecorded
from upwell._driver.connection import resolve
from upwell._native import listing

_LOOPBACK = "127.0.0.1", "localhost", "::1"
_OF_RAY = "http://", "https://", "ray://"
_PATIENCE_S, _RETRY_GAP_S = 30.0, 0.2
"""For a node that has died to be replaced."""


class Listing(NamedTuple):
    rows: list[dict[str, Any]]
    silent: list[str]
    """The nodes that have not answered, or whose shards have not."""
    crowded: list[str]
    """Those that have more than they list."""


def named(given: str | None) -> str | None:
    """The cluster that this names, or None for the one that the program would find anyway.

    Programs for Ray name the dashboard on their own machine, and mean that."""
    if given and given.startswith(_OF_RAY):
        if urlsplit(given).hostname not in _LOOPBACK:
            raise ValueError(f"{given} is an address of Ray's. Give the one that `upwell status` shows")
        return None
    return None if given in ("", "auto") else given


def is_connected() -> bool:
    return bool(process.attachment or upwell.is_initialized())


def address_of(given: str | None) -> str:
    """It is a socket only for a private node."""
    if address := named(given):
        return str(resolve(address))
    if is_connected():
        address = current_address()
    else:
        variable = named(os.environ.get("UPWELL_ADDRESS") or os.environ.get("RAY_ADDRESS"))
        address = str(resolve(variable or "auto", heeds_variables=False))
    if not address.startswith("unix:"):
        return address
    if not is_connected():
        return os.environ.get("UPWELL_NODE_ADDRESS") or address
    nodes = [node for node in upwell.nodes() if node["Alive"] and node["NodeManagerPort"]]
    endpoints = ((node["NodeManagerAddress"], node["NodeManagerPort"]) for node in nodes)
    return ",".join(f"[{host}]:{port}" if ":" in host else f"{host}:{port}" for host, port in endpoints) or address


@unrecorded()
def present_address(given: str | None) -> str:
    """A replay is told of the nodes that there were, which may all have gone."""
    return address_of(given)


def fetch(things: str, address: str | None, *, waits: bool, site: int | None = None) -> Listing:
    """Of "actors", "tasks" or "jobs". If it `waits`, it does so for any node that is silent."""

    @unrecorded()
    def read() -> str:
        give_up_at_s = time.monotonic() + _PATIENCE_S * waits
        while json.loads(text := listing(present_address(address), things))["silent"]:
            if time.monotonic() >= give_up_at_s:
                break
            time.sleep(_RETRY_GAP_S)
        return text

    found = json.loads(replayed(site or site_of("listing", things), read))
    return Listing(found, [], []) if isinstance(found, list) else Listing(**found)  # Format 38 recorded only rows.
