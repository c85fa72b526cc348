"""The rows of `upwell list`, for a program."""

from __future__ import annotations

import json
from typing import Any
from urllib.parse import urlsplit

import upwell
from upwell._core.process import current_address, process
from upwell._core.recording import replayed, site_of
from upwell._driver.connection import resolve
from upwell._native import listing

_LOOPBACK = "127.0.0.1", "localhost", "::1"


def address_of(given: str | None) -> str:
    """Programs for Ray name the dashboard on their own machine, and mean the cluster that they would find anyway."""
    if given and given.startswith(("http://", "https://", "ray://")):
        if urlsplit(given).hostname not in _LOOPBACK:
            raise ValueError(f"{given} is an address of Ray's. Give the one that `upwell status` shows")
        given = None
    if given not in (None, "auto") or not (process.attachment or upwell.is_initialized()):
        return str(resolve(given or "auto"))
    if not (address := current_address()).startswith("unix:"):
        return address
    nodes = [node for node in upwell.nodes() if node["Alive"]]
    endpoints = ((node["NodeManagerAddress"], node["NodeManagerPort"]) for node in nodes)
    others = ",".join(f"[{host}]:{port}" if ":" in host else f"{host}:{port}" for host, port in endpoints)
    return address if len(nodes) == 1 else others


def rows(things: str, address: str | None) -> list[dict[str, Any]]:
    """Of "actors", "tasks" or "jobs"."""
    found = address_of(address)
    return list(json.loads(replayed(site_of("listing", things), lambda: listing(found, things))))
