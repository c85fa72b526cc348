"""Runs one random program, and checks it.

Every reply, and every call to the ledger, carries the head of the program's chain. In the end each head must lie on the
final chain, each call must have been made once, and nothing may have raised.
"""

import ast
import collections
import subprocess
import sys
import threading
import time
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import upwell
from chaos.threads import programs
from chaos.threads.coroutines import Coroutines
from chaos.threads.operations import Ending, Head, brief

KINDS = "threaded", "async", "plain", "groups", "task", "script", "driver"
_PATIENCE_S = 120
_OF_LATER_PYTHONS = () if sys.version_info >= (3, 11) else ("a_lock", "a_cond", "a_group")


class Wrong(Exception):
    pass


class Setting(NamedTuple):
    folder: Path
    cluster_folder: Path
    ledger: Any
    is_over: threading.Event
    seconds: float
    """For which a task, a script or a driver goes on."""
    operations: list[str]
    """Those to choose from."""
    cancels: bool
    crashes: bool


def all_operations() -> list[str]:
    return [it for it in dir(Coroutines) if it.startswith(("s_", "a_")) and it not in _OF_LATER_PYTHONS]


class Trial:
    def __init__(self, kind: str, seed: int, setting: Setting) -> None:
        self._kind, self._name, self._setting = kind, f"{kind}{seed}", setting
        self._r = r = Random(seed)
        is_async = kind in ("async", "groups")
        self._operations = self._choose("s_", r.randint(1, 3 if is_async else 6))
        self._operations += self._choose("a_", r.randint(2, 5)) if is_async else []
        self._threads = r.randint(kind == "plain", 2)
        self._heads: list[Head] = []

    def __str__(self) -> str:
        return f"{self._name}, with {self._threads} threads and {','.join(self._operations)}"

    def _choose(self, prefix: str, count: int) -> list[str]:
        names = [it for it in self._setting.operations if it.startswith(prefix)]
        return self._r.sample(names, min(count, len(names)))

    def run(self) -> None:
        """Raises if anything is wrong."""
        arguments = self._name, self._operations, self._setting.ledger, self._threads
        if self._kind == "task":
            ending = upwell.get(programs.threaded_task.remote(*arguments, self._setting.seconds), timeout=_PATIENCE_S)
        elif self._kind == "driver":
            ending = programs.with_threads(*arguments, self._setting.seconds)
        elif self._kind == "script":
            ending = self._submit()
        else:
            cls = {"async": programs.Async, "groups": programs.Groups}.get(self._kind, programs.Threaded)
            options = {"max_concurrency": 4} if self._kind == "threaded" else {}
            ending = self._call(cls.options(**options).remote(*arguments))
        self._check(*ending)

    def _submit(self) -> Ending:
        job = [programs.__file__, self._name, ",".join(self._operations), self._threads, self._setting.seconds]
        command = [sys.executable, "-m", "upwell", "submit", "--dir", self._setting.cluster_folder, "--wait", *job]
        ended = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=_PATIENCE_S)
        if ended.returncode:
            raise Wrong(ended.stdout + ended.stderr)
        (ending,) = self._read_ledger(self._name + " ends")
        return ending

    def _call(self, actor: Any) -> Ending:
        r, setting = self._r, self._setting
        width, running, cancelled, fatal = r.randint(1, 6), [], set(), None
        seeds: list[int] = []
        while running or not setting.is_over.is_set():
            while len(running) < width and not setting.is_over.is_set():
                seed = r.randrange(1 << 40)
                if self._kind != "groups" and r.random() < 0.03:
                    pace = {"_generator_backpressure_num_objects": 1} if r.random() < 0.5 else {}
                    self._heads += [upwell.get(it) for it in actor.items.options(**pace).remote(seed)]
                    continue
                group = {"concurrency_group": "other"} if self._kind == "groups" and r.random() < 0.5 else {}
                running.append(actor.call.options(**group).remote(seed))
                if setting.cancels and r.random() < 0.1:
                    time.sleep(brief(r))
                    upwell.cancel(running[-1], recursive=False)
                    cancelled.add(running[-1])
                else:
                    seeds.append(seed)
            if setting.crashes and not fatal and len(self._heads) > 10:
                fatal = actor.crash.remote(r.choice([0, 0.02]))
            running = self._take_reply(running, cancelled) if running else []
            time.sleep(r.choice([0, 0, 0.005, 0.03]))
        chain, sent = upwell.get(actor.finish.remote(), timeout=_PATIENCE_S)
        counts = collections.Counter(text for _, text in chain if text.startswith("('call'"))
        missing = [it for it in seeds if repr(("call", it)) not in counts]
        if odd := missing + [it for it, count in counts.items() if count > 1]:
            raise Wrong(f"these calls were not applied once: {odd[:3]}")
        return chain, sent

    def _take_reply(self, running: list[Any], cancelled: set[Any]) -> list[Any]:
        done, running = upwell.wait(running, timeout=_PATIENCE_S)
        if not done:
            raise Wrong("it answers no call")
        try:
            self._heads.append(upwell.get(done[0]))
        except upwell.exceptions.TaskCancelledError:
            if done[0] not in cancelled:
                raise
        return running

    def _read_ledger(self, name: str) -> list[Any]:
        return upwell.get(self._setting.ledger.read.remote(name), timeout=_PATIENCE_S)

    def _check(self, chain: list[tuple[int, str]], sent: int) -> None:
        rows, deadline = [], time.monotonic() + _PATIENCE_S
        while len(rows) < sent and time.monotonic() < deadline:  # Its last calls may still be on their way.
            rows += self._read_ledger(self._name)
        time.sleep(0.3)
        rows += self._read_ledger(self._name)
        if (numbers := [number for number, _ in rows]) != list(range(1, sent + 1)):
            raise Wrong(f"it made {sent} calls, and the ledger has {numbers}")
        heads = self._heads + [head for _, head in rows]
        if (log := self._setting.folder / f"{self._name}.log").exists():
            lines = [ast.literal_eval(it) for it in log.read_text().splitlines()]
            if not len(lines) == len(set(lines)) == sum(text == "('line',)" for _, text in chain):
                raise Wrong("its file lacks a line, or has one twice")
            heads += lines
        if astray := sorted(place for place, hashed in heads if place >= len(chain) or chain[place][0] != hashed):
            before = [text for _, text in chain[max(astray[0] - 20, 0) : astray[0] + 1]]
            raise Wrong(f"{len(astray)} of {len(heads)} heads are off its chain, which has {before} up to the first")
