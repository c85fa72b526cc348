"""A worker's connections to SQLite. Its own tell nobody how they were opened or set up, and a checkpoint must know."""

from __future__ import annotations

import _sqlite3
import functools
import os
import random
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import quote, urlsplit

from upwell._core.recording import Exemption, exempted
from upwell._worker.effects.sqlite import sqlite_functions
from upwell._worker.effects.sqlite.callbacks import Callbacks
from upwell._worker.patching import sites
from upwell._worker.replay import outside

_OPTIONS = "timeout", "detect_types", "isolation_level", "check_same_thread", "factory", "cached_statements", "uri"
_REPEATABLE = (
    "create_function",
    "create_aggregate",
    "create_window_function",
    "create_collation",
    "setlimit",
    "setconfig",
)
_HOOKS = "set_authorizer", "set_progress_handler", "set_trace_callback"
_UNREPEATABLE = *_HOOKS, "load_extension", "blobopen"
"""By a pickle, whose own queries would set off the hooks."""
RENEWABLE = *_HOOKS, "enable_load_extension", "load_extension"
"""A restored process can repeat these too."""
_DIRECT = "blobopen", "serialize", "deserialize"
"""These use the database with no statement."""

running = threading.local()
"""Has the `dice` of the statement on a file that this thread is running, if any."""


class Dice:
    """In place of SQLite's `random()` and `randomblob()`. Its seed is drawn when first needed, and so is recorded."""

    generator: random.Random | None = None
    seed: int | None = None
    """A statement on a file runs unrecorded, so it has its own, which is logged with it. 0 until that is drawn."""
    logged_seed = 0
    """For the next statement, if that is being run again."""
    logged_times_ns: Iterator[int] = iter(())

    def __init__(self) -> None:
        self.callbacks = Callbacks()

    def begin_statement(self) -> None:
        self.callbacks.begin_statement()
        self.generator, self.seed, self.logged_seed = None, self.logged_seed, 0
        self._past_times_ns, self.logged_times_ns = self.logged_times_ns, iter(())
        self.times_ns: list[int] = []

    def time_ns(self, present_ns: int) -> int:
        """Its readings of the clock are logged with it too."""
        self.times_ns.append(next(self._past_times_ns, present_ns))
        return self.times_ns[-1]

    def blob(self, size: Any) -> bytes:
        if self.seed == 0:
            self.seed = random.SystemRandom().getrandbits(128)
        self.generator = self.generator or random.Random(self.seed)
        return self.generator.randbytes(max(int(size or 0), 1))

    def integer(self) -> int:
        return max(int.from_bytes(self.blob(8), "little", signed=True), 1 - 2**63)  # So that `abs` cannot overflow.

    def open(self, connect: Callable[[], Any]) -> Any:
        """A connection that has these."""
        if sqlite_functions.can_define():
            return sqlite_functions.open_with(connect, self.integer, self.blob)
        if isinstance(connection := connect(), _sqlite3.Connection):
            self._serve(connection)
        return connection

    def _serve(self, connection: Any) -> None:
        _sqlite3.Connection.create_function(connection, "random", 0, self.integer)
        _sqlite3.Connection.create_function(connection, "randomblob", 1, self.blob)


class Setup:
    def __init__(self, database: Any, options: dict[str, Any], dice: Dice) -> None:
        self.database, self.options, self.dice = database, options, dice
        self.calls: dict[Any, tuple[str, tuple[Any, ...], dict[str, Any]]] = {}
        self.hooks: dict[Any, tuple[str, tuple[Any, ...], dict[str, Any]]] = {}
        """The same for those that are only `RENEWABLE`."""
        self.obstacle: str | None = None
        self.is_closed = False
        self.earlier_changes = 0
        """Made by way of the connections that this one has been restored from."""

    def authorizer(self) -> Any:
        _, args, keywords = self.hooks.get(("set_authorizer",), ("", (None,), {}))
        return (*args, *keywords.values())[0]


class Connection(_sqlite3.Connection):
    __module__ = "sqlite3"
    __slots__ = ("__weakref__", "_upwell_setup")
    _upwell_setup: Setup

    def __init__(self, *args: Any, **keywords: Any) -> None:
        """For one that has been open, and is given another database. From Python 3.13 on that empties the slots."""
        slots = {name: getattr(self, name) for name in ("_upwell_setup", "_upwell_session") if hasattr(self, name)}
        try:
            super().__init__(*args, **keywords)
        finally:
            for name, value in slots.items():
                setattr(self, name, value)
            self._upwell_setup.obstacle, self._upwell_setup.is_closed = "__init__", False

    @exempted
    def close(self) -> None:
        super().close()
        self._upwell_setup.is_closed = True

    @property
    def total_changes(self) -> int:
        return super().total_changes + self._upwell_setup.earlier_changes

    def backup(self, target: Any, **options: Any) -> None:
        self.go_live("backup")
        back_up = functools.partial(super().backup, target, **options)
        asker = outside.asker()
        target.restore_from(asker and asker[0], back_up) if hasattr(target, "restore_from") else back_up()

    def go_live(self, method: str) -> None:
        """That is no statement, and needs the real connection to be as the code believes."""


def _noting(name: str) -> Callable[..., Any]:
    def method(self: Connection, *args: Any, **keywords: Any) -> Any:
        if name in _DIRECT:
            self.go_live(name)
        key = name, *(it for it in (*args, *keywords.values()) if type(it) in (str, int, bool))

        def watch(argument: Any) -> Any:
            if not (callable(argument) and hasattr(self, "_upwell_session")) or keywords.get("deterministic"):
                return argument
            return self._upwell_setup.dice.callbacks.watch(argument, key if name == "create_function" else None)

        given = list(map(watch, args)), {keyword: watch(it) for keyword, it in keywords.items()}
        real = getattr(_sqlite3.Connection, name)
        result = sites.call_from(sys._getframe().f_back, real, self, *given[0], **given[1])
        if name in _UNREPEATABLE:
            self._upwell_setup.obstacle = name
        if name in (*_REPEATABLE, *RENEWABLE):  # One that is made again replaces the last.
            calls = self._upwell_setup.calls if name in _REPEATABLE else self._upwell_setup.hooks
            calls.pop(key, None)
            calls[key] = name, args, keywords
        return result

    return method


for _name in {*_REPEATABLE, *_UNREPEATABLE, *RENEWABLE, *_DIRECT}:
    if hasattr(_sqlite3.Connection, _name):
        setattr(Connection, _name, _noting(_name))


def options_of(args: tuple[Any, ...], keywords: dict[str, Any]) -> dict[str, Any]:
    return dict(zip(_OPTIONS, args, strict=False), **keywords)


def name_for(path: str, database: Any, options: dict[str, Any]) -> str:
    """Opens that file in the way that `database` asks for."""
    uri = urlsplit(os.fsdecode(database))
    return f"file:{quote(os.fsencode(path))}?{uri.query}" if options.get("uri") and uri.scheme == "file" else path


def open_first(connection: Connection, database: Any, options: dict[str, Any]) -> None:
    def connect() -> Connection:
        _sqlite3.Connection.__init__(connection, database, **options)
        return connection

    exempted((dice := Dice()).open, Exemption.LOADING)(connect)
    connection._upwell_setup = Setup(database, options, dice)


class RestoredCursor(_sqlite3.Cursor):
    """It tells of the last statement that the original ran, until it runs one itself."""

    last: dict[str, Any]

    def __getattribute__(self, name: str) -> Any:
        last = super().__getattribute__("last")
        if name.startswith("execute"):
            for stale in "description", "rowcount", *(["lastrowid"] if name == "execute" else []):
                last.pop(stale, None)
        return last[name] if name in last else super().__getattribute__(name)
