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

from upwell._commands.slurm import LaunchError, Options, allocation, parking, signals, waiting
from upwell._commands.slurm.node import UPWELL, Node, running_node
from upwell._commands.slurm.notice import Notice

_COPIES = 3
# A machine that is lent asks Slurm too, more seldom.
_POLLS_PER_QUESTION = 30


def lead(home: Path, options: Options, machines: int, script: list[str]) -> int:
    """Founds the cluster, and runs the script once every machine has joined."""
    notice = Notice.of_this_step(home)
    charter = [f"--copies={min(_COPIES, machines)}", f"--durability={options.durability or 'disk'}"]
    with running_node(options, charter) as node, contextlib.ExitStack() as clearing:
        address = node.founded_address()
        fingerprint = address.partition("/")[2]
        clearing.callback((home / "keys" / f"{fingerprint}.key").unlink, missing_ok=True)
        clearing.callback(notice.withdraw)
        notice.post(address)
        ready = waiting.until(
            lambda: waiting.ready_nodes(address, machines),
            f"not all {machines} machines joined; they must share {home} and be able to reach {address}",
        )
        address = waiting.address_of(ready, fingerprint)
        notice.post(address)
        print(f"upwell: job {os.environ['SLURM_JOB_ID']} has a cluster at {address}", file=sys.stderr, flush=True)
        return _run(script, address, node)


def follow(home: Path, options: Options) -> None:
    """The job's machines are preempted together, so none can take over. They stay, for the script to save its work."""
    notice = Notice.of_this_step(home)
    address = waiting.until(notice.address, f"the first machine left no address in {home}, which all must share")
    with running_node(options, [f"--join={address}"]) as node:
        signals.handle(signals.FATAL, lambda _: None)
        _serve(node, notice)


def lend(home: Path, options: Options, job: int) -> None:
    """The cluster outlives this job, so preemption is a reason to drain."""
    missing = f"job {job} has no cluster; start it first, with `upwell slurm SCRIPT`"
    notice = waiting.until(lambda: Notice.latest_of(home, job), missing)
    with running_node(options, [f"--join={waiting.until(notice.address, missing)}"], "--spot") as node:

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
        time.sleep(waiting.WATCH_POLL_S)


def _run(script: list[str], address: str, node: Node) -> int:
    driver = subprocess.Popen([*UPWELL, "run", "--address", address, "--", *script])
    signals.Forwarder(driver)
    while driver.poll() is None:
        node.keep_running(address)
        with contextlib.suppress(subprocess.TimeoutExpired):
            driver.wait(waiting.WATCH_POLL_S)
    return driver.returncode if driver.returncode >= 0 else 128 - driver.returncode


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
        elif os.environ["SLURM_PROCID"] == "0":
            return (parking.lead if options.resume else lead)(Path(home), options, machines, list(script))
        elif options.resume:
            parking.follow(Path(home), options, machines)
        else:
            follow(Path(home), options)
    except (LaunchError, OSError) as error:
        return f"upwell: {error}"
    # A node that died has cost the script nothing, and srun exits with the worst of its tasks' statuses.
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
