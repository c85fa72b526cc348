"""The three parts that a task may play, once the command has checked its arguments."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from upwell._commands.slurm import LaunchError, allocation, signals
from upwell._commands.slurm.node import UPWELL, Node, running_node
from upwell._commands.slurm.notice import Notice

_COPIES = 3
_ADDRESS_ENDPOINTS = 8
_START_LIMIT_S = 300
_START_POLL_S = 0.2
# Every machine asks the file server this often.
_WATCH_POLL_S = 2
# A machine that is lent asks Slurm too, more seldom.
_POLLS_PER_QUESTION = 30

T = TypeVar("T")


class Options(NamedTuple):
    join: int | None
    scratch: str | None
    durability: str | None
    part: int | None
    """Of a heterogeneous job, the one that this machine is in."""


def lead(home: Path, options: Options, machines: int, script: list[str]) -> int:
    """Founds the cluster, and runs the script once every machine has joined."""
    notice = Notice.of_this_step(home)
    charter = [f"--copies={min(_COPIES, machines)}", f"--durability={options.durability or 'disk'}"]
    with running_node(options.scratch, *charter) as node, contextlib.ExitStack() as clearing:
        address = node.founded_address()
        fingerprint = address.partition("/")[2]
        clearing.callback((home / "keys" / f"{fingerprint}.key").unlink, missing_ok=True)
        clearing.callback(notice.withdraw)
        notice.post(address)
        endpoints = _await(
            lambda: _ready_endpoints(address, machines),
            f"not all {machines} machines joined; they must share {home} and be able to reach {address}",
        )
        address = f"{','.join(endpoints[:_ADDRESS_ENDPOINTS])}/{fingerprint}"
        notice.post(address)
        print(f"upwell: job {os.environ['SLURM_JOB_ID']} has a cluster at {address}", file=sys.stderr, flush=True)
        return _run(script, address, node)


def follow(home: Path, options: Options) -> None:
    """The job's machines are preempted together, so none can take over. They stay, for the script to save its work."""
    notice = Notice.of_this_step(home)
    address = _await(notice.address, f"the first machine left no address in {home}, which all must share")
    with running_node(options.scratch, f"--join={address}") as node:
        signals.handle(signals.FATAL, lambda _: None)
        _serve(node, notice)


def lend(home: Path, options: Options, job: int) -> None:
    """The cluster outlives this job, so preemption is a reason to drain."""
    missing = f"job {job} has no cluster; start it first, with `upwell slurm SCRIPT`"
    notice = _await(lambda: Notice.latest_of(home, job), missing)
    with running_node(options.scratch, f"--join={_await(notice.address, missing)}", "--spot") as node:

        def drain_once(_signal: int) -> None:
            # Slurm repeats itself, and the node would take that for haste.
            signals.handle(signals.FATAL, lambda _: None)
            node.drain()

        signals.handle(signals.FATAL, drain_once)
        # A job that is killed outright leaves its notice.
        _serve(node, notice, lambda: allocation.has_ended(job))


def _serve(node: Node, notice: Notice, has_ended: Callable[[], bool] = lambda: False) -> None:
    for polls in itertools.count(1):
        if not notice.stands() or (polls % _POLLS_PER_QUESTION == 0 and has_ended()):
            return
        if not node.keep_running(notice.address()):
            return
        time.sleep(_WATCH_POLL_S)


def _run(script: list[str], address: str, node: Node) -> int:
    driver = subprocess.Popen([*UPWELL, "run", "--address", address, "--", *script])
    signals.Forwarder(driver)
    while driver.poll() is None:
        node.keep_running(address)
        with contextlib.suppress(subprocess.TimeoutExpired):
            driver.wait(_WATCH_POLL_S)
    return driver.returncode if driver.returncode >= 0 else 128 - driver.returncode


def _ready_endpoints(address: str, machines: int) -> list[str] | None:
    asked = subprocess.run([*UPWELL, "status", "--json", "--address", address], capture_output=True)
    nodes = json.loads(asked.stdout)["nodes"] if asked.returncode == 0 else []
    endpoints = [node["endpoint"] for node in nodes if node["state"] == "ready"]
    return endpoints if len(endpoints) >= machines else None


def _await(condition: Callable[[], T | None], complaint: str) -> T:
    """It counts its own tries, so that time for which the job is suspended does not count."""
    for _ in range(int(_START_LIMIT_S / _START_POLL_S)):
        if (value := condition()) is not None:
            return value
        time.sleep(_START_POLL_S)
    raise LaunchError(complaint)


def main(home: str, encoded_options: str, *script: str) -> int | str:
    options = Options(**json.loads(encoded_options))
    signals.handle(signals.ALL, lambda _: None)
    signals.handle(signals.FATAL, lambda number: sys.exit(128 + number))  # Until there is work to protect.
    try:
        machines = allocation.machines()
        allocation.export_cores()
        allocation.export_memory(options.part)
        if options.join is not None:
            lend(Path(home), options, options.join)
        elif os.environ["SLURM_PROCID"] != "0":
            follow(Path(home), options)
        else:
            return lead(Path(home), options, machines, list(script))
    except (LaunchError, OSError) as error:
        return f"upwell: {error}"
    # A node that died has cost the script nothing, and srun exits with the worst of its tasks' statuses.
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
