"""`upwell slurm --resume DIR`: a job whose cluster keeps all of its data in a folder that outlasts the allocation.

So to park the job is only to kill the nodes, and Slurm may do that itself. See journal/parking.md.
"""

from __future__ import annotations

import contextlib
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any, TypeVar

from upwell import _native
from upwell._commands.slurm import LaunchError, Options, outcome, requeueing, signals, waiting
from upwell._commands.slurm.node import GATHER, UPWELL, Node
from upwell._commands.slurm.notice import Notice
from upwell._commands.slurm.run_folder import MIN_NODES, Run

T = TypeVar("T")

PARKED = os.EX_TEMPFAIL
_SPARE_STORE_BYTES = 256 << 20
_CALL = "gathering at "
"""In the notice, ahead of the first node's address: the others are to say where they will listen."""


class _Nodes(contextlib.ExitStack):
    """This machine's. They end at a fatal signal, before they can save what that does to their workers."""

    def __init__(self, run: Run, options: Options, machines: int) -> None:
        super().__init__()
        self._run, self._options, self._machines = run, options, machines
        self.all: list[Node] = []
        self.heard: list[int] = []
        signals.handle(signals.FATAL, self._hear)

    def _hear(self, number: int) -> None:
        self.heard.append(number)
        for node in self.all:
            node.cut_off()

    def start(self, slot: int, *first: str) -> Node:
        """A machine's further nodes run no work. Their data is no more at its mercy than any other's."""
        run, machine, flags = self._run, os.environ["SLURMD_NODENAME"], self._options.lasting_flags()
        if slot >= self._machines:
            flags = [it for it in flags if it.startswith(("--network", "--failure-timeout-s", "--longest-timeout-s"))]
            machine, flags = f"{machine}+{slot}", [*flags, "--storage-only", f"--store-bytes={_SPARE_STORE_BYTES}"]
        run.nodes.mkdir(mode=0o700, exist_ok=True)
        self.all.append(
            node := Node(str(run.nodes / str(slot)), list(first), [*flags, f"--key-file={run.key}"], machine)
        )
        self.callback(node.kill)
        if GATHER in first:
            (run.endpoints / node.endpoint()).touch()
        return node


def lead(home: Path, options: Options, machines: int, script: list[str]) -> int:
    """Starts the first node, and follows the job. Returns its status, or `PARKED`."""
    run, notice = Run(str(options.resume)), Notice.of_this_step(home)
    try:
        with run.locked():
            facts = run.facts()
            if facts.get("script", script) != script:
                raise LaunchError(
                    f"{run.folder} has a run of `{' '.join(facts['script'])}`. Another needs its own folder"
                )
            if "status" not in facts:
                if not facts:  # No job can have begun.
                    run.remove_cluster()
                return _lead(run, home, notice, options, machines, script)
            print(f"upwell: the job in {run.folder} has ended already. To run it anew, remove that.", file=sys.stderr)
            if not facts["status"]:
                run.remove_cluster()
            notice.post(Notice.OVER)
            return int(facts["status"])
    except LaunchError:
        notice.post(Notice.OVER)
        raise
    finally:
        if notice.address() == Notice.OVER:
            time.sleep(2 * waiting.WATCH_POLL_S)
        notice.withdraw()


def _lead(run: Run, home: Path, notice: Notice, options: Options, machines: int, script: list[str]) -> int:
    os.environ["UPWELL_KEY_FILE"] = str(run.key)
    with _Nodes(run, options, machines) as nodes:
        try:
            status = _serve(run, nodes, notice, options, machines, script)
        except LaunchError:
            if not nodes.heard:
                raise
            status = None
    notice.withdraw()
    if status is None:
        print(f"upwell: the job is parked in {run.folder}. The same command goes on with it.", file=sys.stderr)
        if nodes.heard:
            requeueing.answer_signal(nodes.heard)
        return PARKED
    if status:
        print(f"upwell: the job has not succeeded, so its data stays in {run.nodes}.", file=sys.stderr)
    (home / "keys" / f"{run.facts()['cluster']}.key").unlink(missing_ok=True)
    time.sleep(waiting.WATCH_POLL_S + 1)  # For the other nodes to go, or they would write their folders again.
    if not status:
        run.remove_cluster()
    return status


def _serve(run: Run, nodes: _Nodes, notice: Notice, options: Options, machines: int, script: list[str]) -> int | None:
    """Returns the job's status once that is noted, unless it is to be parked."""
    slots, heard = run.slots(machines), nodes.heard
    own = [slot for slot in slots[1:] if not slot % machines]
    if fingerprint := run.facts().get("cluster"):
        shutil.rmtree(run.endpoints, ignore_errors=True)
        run.endpoints.mkdir()
        notice.post(_CALL + (address := f"{nodes.start(0, GATHER).endpoint()}/{fingerprint}"))
        for slot in own:
            nodes.start(slot, f"--join={address}", GATHER)
        address = f"{','.join(_endpoints(run, len(slots), heard))}/{fingerprint}"
        for node in nodes.all:
            node.introduce(address)
    else:
        address = nodes.start(0, f"--durability={options.durability or 'disk'}").founded_address()
        fingerprint = address.partition("/")[2]
        for slot in own:
            nodes.start(slot, f"--join={address}")
    notice.post(address)

    def gathered() -> list[dict[str, Any]] | None:
        for node in nodes.all:
            node.keep_running(address if node is not nodes.all[0] or run.facts() else None)
        return [] if heard else waiting.ready_nodes(address, len(slots))

    ready = waiting.until(gathered, f"not all {len(slots)} nodes have joined; all machines must share {run.folder}")
    if heard:
        return None
    spare = {node["id"]: slot for node in ready if (slot := _slot_of(node)) >= max(machines, MIN_NODES)}
    address = waiting.address_of([node for node in ready if node["id"] not in spare], fingerprint)
    notice.post(address)
    (run.folder / "address").write_text(address)
    name = run.facts().get("name") or options.name or _name_of(run.folder)
    run.note(name=name, cluster=fingerprint)
    print(f"upwell: the job {name} has a cluster at {address}", file=sys.stderr, flush=True)
    _beside(lambda: _drain(run, address, spare))
    requeued, ended = (
        _beside(requeueing.await_limit),
        _beside(lambda: _see_through(run, address, name, options, script)),
    )
    while not (heard or requeued.done() or ended.done()):
        for node in nodes.all:
            node.keep_running(address)
        time.sleep(waiting.WATCH_POLL_S / 4)
    if heard or not ended.done():
        return None
    run.note(status=ended.result())
    return ended.result()


def follow(home: Path, options: Options, machines: int) -> None:
    run, notice, rank = Run(str(options.resume)), Notice.of_this_step(home), int(os.environ["SLURM_PROCID"])
    address = waiting.until(notice.address, f"the first machine left no address in {home}, which all must share")
    if address == Notice.OVER:
        return
    with _Nodes(run, options, machines) as nodes:
        is_called = address.startswith(_CALL)
        for slot in run.slots(machines):
            if slot % machines == rank:
                nodes.start(slot, f"--join={address.removeprefix(_CALL)}", *[GATHER] * is_called)
        while not nodes.heard and notice.stands() and (latest := notice.address()) != Notice.OVER:
            if is_called and latest not in (None, address):
                for node in nodes.all:
                    node.introduce(str(latest))
                is_called = False
            for node in () if is_called else nodes.all:
                node.keep_running(latest)
            time.sleep(waiting.WATCH_POLL_S / 4)


def _beside(work: Callable[[], T]) -> Future[T]:
    """In a thread that hears no signal, so that the main one always answers those at once."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    with signals.blocked(signals.ALL):
        threading.Thread(target=run, daemon=True).start()
    return future


def _endpoints(run: Run, count: int, heard: list[int]) -> list[str]:
    """Of all nodes, unless a signal comes first."""

    def posted() -> list[str] | None:
        endpoints = os.listdir(run.endpoints)
        return endpoints if heard or len(endpoints) >= count else None

    return waiting.until(posted, f"not all {count} nodes have started; all machines must share {run.folder}")


def _slot_of(node: dict[str, Any]) -> int:
    """It is 0 for any that runs work."""
    return int(node["machine"].partition("+")[2] or 0)


def _name_of(folder: Path) -> str:
    return "".join(it if it.isalnum() or it in "-_." else "-" for it in folder.name).lstrip("-_.")[:20] or "job"


def _upwell(*words: str, **options: Any) -> subprocess.Popen[bytes]:
    """It does not hear Slurm's signals, and ends with the thread that has started it."""

    def prepare() -> None:
        signals.shield_node()
        _native.die_with_parent()

    with signals.blocked(signals.ALL):
        return subprocess.Popen([*UPWELL, *words], stdin=subprocess.DEVNULL, preexec_fn=prepare, **options)


def _drain(run: Run, address: str, slots: dict[str, int]) -> None:
    """A folder goes only once its node is known to have handed everything over."""
    for node, slot in slots.items():
        if not _upwell("drain", node, "--address", address, stdout=subprocess.DEVNULL).wait():
            shutil.rmtree((run.nodes / str(slot)).rename(run.nodes / f"drained-{node}"), ignore_errors=True)
            _upwell("forget", node, "--address", address, stdout=subprocess.DEVNULL).wait()


def _see_through(run: Run, address: str, name: str, options: Options, script: list[str]) -> int:
    """Shows the job's output. Returns its status, once it has no work left and its output is on the disk."""
    if "script" not in run.facts():
        if not waiting.until(lambda: outcome.is_listed(address, name), "the cluster does not say what jobs it has"):
            flags = (
                "--address",
                address,
                "--name",
                name,
                f"--linger-s={outcome.LINGER_S}",
                *["--pause-on-error"] * options.pause_on_error,
            )
            if _upwell("submit", *flags, *script, stdout=subprocess.DEVNULL).wait():
                raise LaunchError("the job has not been submitted")
        run.note(script=script)
    _upwell("logs", "--follow", "--address", address, name).wait()
    status, is_deleted = outcome.await_outcome(address, name)
    if not is_deleted:
        with run.replacing("output.log") as output:
            if _upwell("logs", "--address", address, name, stdout=output).wait():
                raise LaunchError(f"the job's output could not be written, so its data stays in {run.folder}")
    return status
