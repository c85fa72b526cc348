"""`upwell slurm --resume DIR`: a job whose cluster keeps all of its data in a folder that outlasts the allocation.

So to park the job is only to kill the nodes, and Slurm may do that itself. See journal/parking.md.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from upwell._commands.slurm import LaunchError, Options, allocation, signals, waiting
from upwell._commands.slurm.node import GATHER, UPWELL, Node
from upwell._commands.slurm.notice import Notice

PARKED = os.EX_TEMPFAIL
_MIN_NODES = 3
"""So that the number of copies need not follow that of the machines."""
_SPARE_STORE_BYTES = 256 << 20
_REQUEUE_AHEAD_S = 30
_ASK_SLURM_EVERY_S = 300
_CALL = "gathering at "
"""In the notice, ahead of the first node's address: the others are to say where they will listen."""
_WARNINGS = signal.SIGUSR1, signal.SIGUSR2


class Run:
    """The folder. `run.json` is there once a cluster has been founded, and gains the job's status at its end."""

    def __init__(self, folder: str) -> None:
        self.folder = Path(folder).absolute()
        self.key, self.nodes = self.folder / "cluster.key", self.folder / "nodes"
        self.endpoints = self.nodes / "endpoints"

    def facts(self) -> dict[str, Any]:
        with contextlib.suppress(FileNotFoundError):
            return dict(json.loads((self.folder / "run.json").read_text()))
        return {}

    def note(self, **facts: Any) -> None:
        draft = self.folder / "run.json.draft"
        with open(draft, "w") as file:
            json.dump(self.facts() | facts, file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self.folder / "run.json")
        descriptor = os.open(self.folder, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)

    def slots(self, machines: int) -> list[int]:
        """The numbers of the nodes to start. Those of a larger allocation are there until they have been drained."""
        earlier = (int(it.name) for it in self.nodes.glob("*") if it.name.isdigit())
        return sorted({*range(max(machines, _MIN_NODES)), *earlier})

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (self.folder / "lock").exists() and any(self.folder.iterdir()):
            raise LaunchError(f"{self.folder} holds other files; give --resume a folder of its own")
        with open(self.folder / "lock", "a") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise LaunchError(f"another allocation is running the job in {self.folder}") from None
            yield

    def remove_cluster(self) -> None:
        shutil.rmtree(self.nodes, ignore_errors=True)
        for name in "cluster.key", "address":
            (self.folder / name).unlink(missing_ok=True)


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
    slots, heard = run.slots(machines), _hear_signals()
    os.environ["UPWELL_KEY_FILE"] = str(run.key)
    with contextlib.ExitStack() as stack:
        start = functools.partial(_start, stack, run, options, machines)
        own = [slot for slot in slots[1:] if not slot % machines]
        if fingerprint := run.facts().get("cluster"):
            shutil.rmtree(run.endpoints, ignore_errors=True)
            run.endpoints.mkdir()
            nodes = [start(0, GATHER)]
            notice.post(_CALL + (address := f"{nodes[0].endpoint()}/{fingerprint}"))
            nodes += [start(slot, f"--join={address}", GATHER) for slot in own]
            address = f"{','.join(_endpoints(run, len(slots), heard))}/{fingerprint}"
            for node in nodes:
                node.introduce(address)
        else:
            nodes = [start(0, f"--durability={options.durability or 'disk'}")]
            fingerprint = (address := nodes[0].founded_address()).partition("/")[2]
            nodes += [start(slot, f"--join={address}") for slot in own]
        notice.post(address)

        def gathered() -> list[dict[str, Any]] | None:
            for node in nodes:
                node.keep_running(address if node is not nodes[0] or run.facts() else None)
            return [] if heard else waiting.ready_nodes(address, len(slots))

        ready = waiting.until(gathered, f"not all {len(slots)} nodes have joined; all machines must share {run.folder}")
        if heard:
            return _park(run, heard)
        spare = {node["id"]: slot for node in ready if (slot := _slot_of(node)) >= max(machines, _MIN_NODES)}
        address = waiting.address_of([node for node in ready if node["id"] not in spare], fingerprint)
        notice.post(address)
        (run.folder / "address").write_text(address)
        name = run.facts().get("name") or options.name or _name_of(run.folder)
        run.note(name=name, cluster=fingerprint)
        print(f"upwell: the job {name} has a cluster at {address}", file=sys.stderr, flush=True)
        threading.Thread(target=_drain, args=(run, address, spare), daemon=True).start()
        if "script" not in run.facts():
            _submit(address, name, options, script)
            run.note(script=script)
        if (status := _follow(address, name, nodes, heard)) is None:
            return _park(run, heard)
        with open(run.folder / "output.log", "w") as output:
            _upwell("logs", "--address", address, name, stdout=output).wait()
        run.note(status=status)
    notice.withdraw()
    (home / "keys" / f"{fingerprint}.key").unlink(missing_ok=True)
    time.sleep(waiting.WATCH_POLL_S + 1)  # For the other nodes to go, or they would write their folders again.
    run.remove_cluster()
    return status


def follow(home: Path, options: Options, machines: int) -> None:
    run, notice, rank = Run(str(options.resume)), Notice.of_this_step(home), int(os.environ["SLURM_PROCID"])
    address = waiting.until(notice.address, f"the first machine left no address in {home}, which all must share")
    if address == Notice.OVER:
        return
    heard, own = _hear_signals(), [slot for slot in run.slots(machines) if slot % machines == rank]
    with contextlib.ExitStack() as stack:
        is_called = address.startswith(_CALL)
        first = f"--join={address.removeprefix(_CALL)}", *[GATHER] * is_called
        nodes = [_start(stack, run, options, machines, slot, *first) for slot in own]
        while not heard and notice.stands() and (latest := notice.address()) != Notice.OVER:
            if is_called and latest not in (None, address):
                for node in nodes:
                    node.introduce(str(latest))
                is_called = False
            for node in () if is_called else nodes:
                node.keep_running(latest)
            time.sleep(waiting.WATCH_POLL_S / 4)


def _endpoints(run: Run, count: int, heard: list[int]) -> list[str]:
    """Of all nodes, unless a signal comes first."""

    def posted() -> list[str] | None:
        endpoints = os.listdir(run.endpoints)
        return endpoints if heard or len(endpoints) >= count else None

    return waiting.until(posted, f"not all {count} nodes have started; all machines must share {run.folder}")


def _hear_signals() -> list[int]:
    heard: list[int] = []
    signals.handle(signals.FATAL, heard.append)
    return heard


def _start(stack: contextlib.ExitStack, run: Run, options: Options, machines: int, slot: int, *first: str) -> Node:
    """A machine's further nodes run no work. Their data is no more at its mercy than any other's."""
    machine, flags = os.environ["SLURMD_NODENAME"], options.lasting_flags()
    if slot >= machines:
        flags = [it for it in flags if it.startswith(("--network", "--failure-timeout-s", "--longest-timeout-s"))]
        machine, flags = f"{machine}+{slot}", [*flags, "--storage-only", f"--store-bytes={_SPARE_STORE_BYTES}"]
    run.nodes.mkdir(mode=0o700, exist_ok=True)
    node = Node(str(run.nodes / str(slot)), list(first), [*flags, f"--key-file={run.key}"], machine)
    stack.callback(node.kill)
    if GATHER in first:
        (run.endpoints / node.endpoint()).touch()
    return node


def _slot_of(node: dict[str, Any]) -> int:
    """It is 0 for any that runs work."""
    return int(node["machine"].partition("+")[2] or 0)


def _name_of(folder: Path) -> str:
    return "".join(it if it.isalnum() or it in "-_." else "-" for it in folder.name).lstrip("-_.")[:20] or "job"


def _upwell(*words: str, **options: Any) -> subprocess.Popen[bytes]:
    """It does not hear Slurm's signals."""
    with signals.blocked(signals.ALL):
        return subprocess.Popen([*UPWELL, *words], stdin=subprocess.DEVNULL, preexec_fn=signals.shield_node, **options)


def _listed(address: str, name: str) -> dict[str, Any] | None:
    """`None` also if the cluster does not answer."""
    rows = _upwell("list", "jobs", "--json", "--address", address, stdout=subprocess.PIPE).communicate()[0]
    return next((row for row in json.loads(rows or "[]") if row.get("name") == name and row.get("owner")), None)


def _submit(address: str, name: str, options: Options, script: list[str]) -> None:
    if not _listed(address, name):
        flags = "--address", address, "--name", name, *["--pause-on-error"] * options.pause_on_error
        if _upwell("submit", *flags, *script, stdout=subprocess.DEVNULL).wait():
            raise LaunchError("the job has not been submitted")


def _drain(run: Run, address: str, slots: dict[str, int]) -> None:
    """A folder goes only once its node is known to have handed everything over."""
    for node, slot in slots.items():
        if not _upwell("drain", node, "--address", address, stdout=subprocess.DEVNULL).wait():
            shutil.rmtree((run.nodes / str(slot)).rename(run.nodes / f"drained-{node}"), ignore_errors=True)
            _upwell("forget", node, "--address", address, stdout=subprocess.DEVNULL).wait()


def _follow(address: str, name: str, nodes: list[Node], heard: list[int]) -> int | None:
    """Shows the job's output. Returns its status, unless it is to be parked."""
    ask_at_s, follower = 0.0, _upwell("logs", "--follow", "--address", address, name)
    try:
        while not heard:
            for node in nodes:
                node.keep_running(address)
            if (
                follower.poll() is not None
                and (status := (_listed(address, name) or {}).get("exit_status")) is not None
            ):
                return int(status)
            if time.time() >= ask_at_s:
                left_s = allocation.time_left_s()
                if left_s <= _REQUEUE_AHEAD_S and allocation.requeue():
                    return None
                is_near = left_s <= _REQUEUE_AHEAD_S
                ask_at_s = time.time() + (
                    _ASK_SLURM_EVERY_S if is_near else min(left_s - _REQUEUE_AHEAD_S, _ASK_SLURM_EVERY_S)
                )
            time.sleep(waiting.WATCH_POLL_S / 4)
        return None
    finally:
        follower.kill()


def _park(run: Run, heard: list[int]) -> int:
    """A job that has asked to be warned of its time limit means to go on."""
    if heard and heard[0] in _WARNINGS:
        allocation.requeue()
    print(f"upwell: the job is parked in {run.folder}. The same command goes on with it.", file=sys.stderr, flush=True)
    return PARKED
