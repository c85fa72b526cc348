"""Records SQLite's clock, which it reads in C, and has its connections made by `connections`."""

from __future__ import annotations

import ctypes
import os
import sys
from typing import Any

from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, site_of
from upwell._native import Borrowing, Recorder
from upwell._worker.effects.sqlite import open_databases
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import disks, outside, owned

_SITE = site_of("the time in SQLite")
_EPOCH_IN_JULIAN_MS = 210_866_760_000_000
_NS_PER_MS = 1_000_000
_SQLITE_OK = 0
_Clock = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.POINTER(ctypes.c_int64))


class _Vfs(ctypes.Structure):
    """`sqlite3_vfs` as far as its version 2. It is SQLite's public and stable way to the operating system."""

    _fields_ = (
        ("version", ctypes.c_int),
        ("sizes", ctypes.c_int * 2),
        ("next", ctypes.c_void_p),
        ("name_and_data", ctypes.c_void_p * 2),
        ("earlier_methods", ctypes.c_void_p * 12),
        ("current_time_ms", _Clock),
    )


def install() -> None:
    when_imported("_sqlite3", _adapt)


def _adapt(native: Any) -> None:
    is_clock_recorded, real = _record_clock(native), native.connect

    def connect(database: Any, *args: Any, **keywords: Any) -> Any:
        from upwell._worker.effects.sqlite import connections  # Its class is built on SQLite's.

        Recorder.note_unrecorded()
        if not is_clock_recorded:
            _warn_of_clock()
        options, frame = connections.options_of(args, keywords), sys._getframe().f_back
        if options.pop("factory", native.Connection) is not native.Connection:
            return connections.Dice().open(lambda: sites.call_from(frame, real, database, *args, **keywords))
        if args and sys.version_info >= (3, 13):
            sites.call_from(frame, real, ":memory:", *args).close()  # To pass those so is deprecated, and it says so.
        if path := _file_of(database, is_uri=bool(options.get("uri"))):
            return _connect_to_file(real, outside.asker(), database, path, options)
        return connections.connect(real, database, options, connections.Connection)

    replacement = sites.replace(native, "connect", connect)
    for module in filter(None, map(sys.modules.get, ("sqlite3", "sqlite3.dbapi2"))):
        if getattr(module, "connect", None) is real:
            vars(module)["connect"] = replacement


def _file_of(database: Any, *, is_uri: bool) -> str | None:
    name = os.fsdecode(database) if isinstance(database, str | bytes | os.PathLike) else ""
    if is_uri and name.startswith("file:"):
        from urllib.parse import unquote, urlsplit

        parts = urlsplit(name)
        name = "" if "mode=memory" in parts.query or "vfs=memdb" in parts.query else unquote(parts.path)
    return None if name in ("", ":memory:") else outside.path_of(name)


def _connect_to_file(real: Any, asker: Any, database: Any, path: str, options: dict[str, Any]) -> Any:
    from upwell._worker.effects.sqlite import connections, file_connections, statements

    def connect(database: Any, place: str | None = None) -> Any:
        place = place or owned.find(path)
        if database != ":memory:" and place != path:
            database = os.fsdecode(database).replace(os.path.basename(path), os.path.basename(place))
        session = statements.Session(path, is_gone=database == ":memory:")
        with Borrowing(), open_databases.barrier:
            connection = connections.connect(real, database, options, file_connections.Connection)
            connection._session = session
            open_databases.add(connection)
        return connection

    if not asker:
        return connect(database)
    was_there, request = disks.exists(path), outside.Request(sites.at(asker[0], "database", path))
    if request.is_logged:
        if (is_new := recall(site_of("new database", path))) and not disks.is_lost(path, request.outcome()):
            owned.note_birth(path, site_of(path), is_logged=True)
            _note_journals(path)
        if not owned.is_lost(path, request.outcome()):
            return connect(database if was_there else ":memory:")
        place = owned.make_room(path, keeps_contents=not is_new)
        connection = connect(database, place)
        _note_journals(place)
        return connection
    connection = request.carry_out(lambda: connect(database), lambda it: it._session.disk)
    if not was_there:
        record(site_of("new database", path), None)
        owned.note_birth(path, site_of(path), is_logged=False)
        _note_journals(path)
        disks.sync(os.path.dirname(path))
    return connection


def _note_journals(path: str) -> None:
    for suffix in open_databases.SUFFIXES:
        owned.note(path + suffix)


def _warn_of_clock() -> None:
    if process.actor and thread.run:
        text = "This Python hides its SQLite, so 'now' and current_timestamp are not recorded, and differ in a replay."
        attached().session.warn_once(thread.run.driver, "inputs:sqlite3", text)


def _record_clock(native: Any) -> bool:
    """Every way of asking for the time ends here, once for a statement, and SQLite's own functions stay as they are."""
    find = getattr(ctypes.CDLL(getattr(native, "__file__", None)), "sqlite3_vfs_find", None)
    if find is None:  # This Python has SQLite built in, and hides it.
        return False
    find.restype, find.argtypes = ctypes.c_void_p, [ctypes.c_char_p]
    address = find(None)
    while address:
        vfs = _Vfs.from_address(address)
        if vfs.version >= 2:
            vfs.current_time_ms = _read_clock
        address = vfs.next
    return True


@_Clock  # type: ignore[untyped-decorator]
def _read_clock(_vfs: int, julian_ms: Any) -> int:
    julian_ms[0] = _EPOCH_IN_JULIAN_MS + Recorder.wall_ns(_SITE) // _NS_PER_MS
    return _SQLITE_OK
