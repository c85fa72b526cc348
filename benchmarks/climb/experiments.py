"""What is done on the first host: each experiment is one or two of the other benchmarks, on the same timetable."""

import json
import subprocess
import sys
import time
from pathlib import Path

from ..training.engines import Engine
from .host import FIRST_PORT, Host

SIMULATORS_EACH_NODE = 20
POLL_PERIOD_S = 0.5

_PROBES = ["fleet", "--per-node=0"]
EXPERIMENTS = {
    "rate": [["fleet"]],
    "skewed-rate": [["fleet", "--skewed"]],
    "three-quarters": [["training", "--share=0.75"], _PROBES],
    "crowded": [["training", f"--share={SIMULATORS_EACH_NODE}"], _PROBES],
    # The fault itself comes from outside, half way.
    "fault": [["training", f"--share={SIMULATORS_EACH_NODE}", "--fault=true"]],
}


def run(host: Host, name: str, declared: bool, start_s: float, seconds: int, out: Path, more: list[str]) -> bool:
    """Writes the summaries to `out`, and progress beside it. `more` are flags for the first program."""
    common = [f"--engine={host.engine}", f"--address={host.address}", f"--start-at={start_s}", f"--seconds={seconds}"]
    flags_of = {"training": ["--json", *["--declared"] * declared], "fleet": ["--declared", "--producers=1"] * declared}
    out.parent.mkdir(parents=True, exist_ok=True)
    programs = {}
    with open(out.with_suffix(".log"), "ab") as log:
        for program, *flags in EXPERIMENTS[name]:
            command = [sys.executable, "-m", f"benchmarks.{program}", *common, *flags_of[program], *flags]
            programs[program] = subprocess.Popen(command + more * (not programs), stdout=subprocess.PIPE, stderr=log)
    summaries = {program: summary(process.communicate()[0]) for program, process in programs.items()}
    out.write_text(json.dumps({"experiment": name, "machines": len(host.names), **summaries}) + "\n")
    return all(process.returncode == 0 for process in programs.values())


def summary(output: bytes) -> dict | None:
    lines = [line for line in output.splitlines() if line.startswith(b"{")]
    return json.loads(lines[-1]) if lines else None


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
