"""The two kinds of client: one that makes load, and one that comes afterwards to read what the others left."""

import functools
import os
import signal
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import upwell
from chaos import record
from chaos.clients import shortcuts
from chaos.clients.recorder import Recorder, describe
from chaos.clients.workload import NAMESPACE, SHARED_LEDGERS, Workload, open_shared_ledger, read_history
from upwell._core.process import attached

READER_THREADS = 8
TICK_S = 0.2


class Load(NamedTuple):
    seed: int
    seconds: float
    threads: int
    runs_ahead: bool


def make_load(address: str, folder: Path, name: str, load: Load, patience_s: float) -> None:
    """SIGTERM ends the load early. Scenarios that have begun are finished either way."""
    writer, stop = record.Writer(folder, name), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    deadline = time.monotonic() + load.seconds

    def lane(number: int) -> None:
        workload = Workload(Recorder(writer), address, f"{name}.{number}", load.seed)
        while not stop.is_set():
            workload.step()

    _connect(writer, address, load.seconds + patience_s, load.runs_ahead)
    threads = [_start(writer, lambda number=number: lane(number)) for number in range(load.threads)]
    while time.monotonic() < deadline and not stop.is_set():
        _report_progress(writer, folder / f"{name}.progress")
        time.sleep(TICK_S)
    stop.set()
    _finish(writer, threads, patience_s)


def read_leftovers(address: str, folder: Path, patience_s: float) -> None:
    """Reads by ID all that was published, or acknowledged and never read. Then the shared actors' histories."""
    leftovers = list(_leftovers(folder).items())
    written = list(_written_by_tasks(folder).items())
    writer = record.Writer(folder, "reader")
    recorder = Recorder(writer)

    def look_up(name: str, identity: str) -> None:
        shortcuts.sight(folder, name, shortcuts.look(upwell.ObjectRef.from_hex(identity)), "reader")

    def read_some(first: int) -> None:
        for name, identity in leftovers[first::READER_THREADS]:
            recorder.read_by_id(name, identity)
        for identity, name in written[first::READER_THREADS]:
            recorder.do("look-up", functools.partial(look_up, name, identity), name=name, id=identity)

    def read_all() -> None:
        for thread in [_start(writer, functools.partial(read_some, first)) for first in range(READER_THREADS)]:
            thread.join()
        for name in SHARED_LEDGERS:
            read_history(recorder, f"reader.{name}", name, open_shared_ledger(recorder, name))

    _connect(writer, address, patience_s, runs_ahead=False)
    _finish(writer, [_start(writer, read_all)], patience_s)


def _leftovers(folder: Path) -> dict[str, str]:
    unread, published = {}, {}
    for path in sorted(folder.rglob(f"*{record.SUFFIX}")):
        invoked = {}
        for line in record.read_settled(path):
            if line["is"] == "invoke":
                invoked[line["op"]] = line
            elif "op" in line:
                asked = invoked.pop(line["op"])
                if asked["f"] == "submit" and line["is"] == "ok" and not asked.get("dropped"):
                    unread[asked["name"]] = line["id"]
                elif asked["f"] == "publish" and line["is"] == "ok":
                    published[asked["name"]] = line["id"]
                elif asked["f"] == "read" and line["is"] != "unknown":
                    unread.pop(asked["name"], None)
    return unread | published


def _written_by_tasks(folder: Path) -> dict[str, str]:
    lines = (line for path in folder.rglob(f"worker-*{record.SUFFIX}") for line in record.read(path))
    return {line["id"]: line["name"] for line in lines if line["is"] == "saw" and "id" in line}


def _connect(writer: record.Writer, address: str, patience_s: float, runs_ahead: bool) -> None:
    """A cluster in the middle of a fault may turn a new driver away."""
    deadline = time.monotonic() + patience_s
    while True:
        try:
            node = upwell.init(address, namespace=NAMESPACE, run_ahead=runs_ahead)["node_id"]
            return writer.note("connected", node=node, driver=attached().session.caller_id, runs_ahead=runs_ahead)
        except ConnectionError as error:
            if time.monotonic() > deadline:
                raise
            writer.note("turned-away", **describe(error))
            time.sleep(TICK_S)


def _start(writer: record.Writer, work: Callable[[], None]) -> threading.Thread:
    def run() -> None:
        try:
            work()
        except BaseException:
            writer.note("crash", traceback=traceback.format_exc())

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def _report_progress(writer: record.Writer, path: Path) -> None:
    draft = path.with_suffix(".draft")
    draft.write_text(str(writer.complete_until()))
    draft.replace(path)


def _finish(writer: record.Writer, threads: list[threading.Thread], patience_s: float) -> None:
    """Gives up once the oldest open operation has had `patience_s` since the load ended."""
    began = time.time()
    for thread in threads:
        while thread.is_alive() and time.time() < max(began, writer.complete_until()) + patience_s:
            thread.join(TICK_S)
    writer.note("end")
    if any(thread.is_alive() for thread in threads):
        os._exit(1)  # Shutting down would turn the operations that hang into errors.
    session = attached().session
    writer.note("warned", warnings=dict(session.list_warnings(session.caller_id)))
    upwell.shutdown()
