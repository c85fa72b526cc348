"""What a cluster says of itself."""

import json
import subprocess
import sys
import time

from ..training.engines import Engine
from .host import FIRST_PORT, Host

POLL_PERIOD_S = 0.5


def await_whole(host: Host, patience_s: float) -> bool:
    """Until every node is up and, on Upwell, every shard is at home with all its copies."""
    began_s = time.monotonic()
    while (whole := _whole_nodes(host)) < host.nodes and time.monotonic() - began_s < patience_s:
        time.sleep(POLL_PERIOD_S)
    print(f"{whole} of {host.nodes} nodes are whole after {time.monotonic() - began_s:.0f} s")
    return whole == host.nodes


def _whole_nodes(host: Host) -> int:
    if host.engine == "ray":
        engine = Engine("ray", declared=False)
        engine.api.init(address=host.address, ignore_reinit_error=True, logging_level="error")
        return len(engine.working_nodes())
    shards = _status(host.address).get("shards", [])
    copies = max([2, *(len(shard["backups"]) for shard in shards if shard["primary"] == shard["home"])])
    return sum(shard["primary"] == shard["home"] and len(shard["backups"]) >= min(copies, 3) for shard in shards)


def leaders(host: Host) -> list[tuple[int, int]]:
    """The host and the slot of Upwell's leader. Ray has none that it could do without."""
    nodes = _status(host.address)["nodes"] if host.engine == "upwell" else []
    addresses = [host.ip(index) for index in range(len(host.names))]
    endpoints = (node["endpoint"].split(":") for node in nodes if "leader" in node["roles"])
    return [(addresses.index(address), int(port) - FIRST_PORT) for address, port in endpoints]


def node_counts(host: Host) -> dict[str, dict[str, int]]:
    """What each of this host's living nodes has done so far."""
    return {
        node["id"]: {
            "tasks_started": counts["tasks_started_where_made"] + counts["tasks_started_for_others"],
            "tasks_started_for_others": counts["tasks_started_for_others"],
            "requests_for_room_heard": counts["overflows_heard"],
            "messages": counts["traffic"]["messages_sent"] + counts["traffic"]["messages_received"],
        }
        for node in _status(host.own_nodes).get("nodes", [])
        if (counts := node["counts"])
    }


def _status(address: str) -> dict:
    command = [sys.executable, "-m", "upwell", "status", f"--address={address}", "--json"]
    return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
