"""Records SQLite's clock, which it reads in C, and has its connections made by `file_connections`."""

from __future__ import annotations

import ctypes
import functools
import sys
from typing import Any

from upwell._core.process import attached, process, thread
from upwell._core.recording import site_of
from upwell._native import Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported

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
    when_imported("sqlite3.dbapi2", _replace_class)


def _adapt(native: Any) -> None:
    is_clock_recorded, real = _record_clock(native), native.connect

    def connect(database: Any, *args: Any, **keywords: Any) -> Any:
        from upwell._worker.effects.sqlite import connections, file_connections  # Their classes are built on SQLite's.

        if not is_clock_recorded:
            _warn_of_clock()
        options, frame = connections.options_of(args, keywords), sys._getframe().f_back
        if args and sys.version_info >= (3, 13):
            sites.call_from(frame, real, ":memory:", args[0]).close()  # To pass those so is deprecated, and it says so.
        factory = options.pop("factory", native.Connection)
        if factory is native.Connection:
            factory = file_connections.Connection
        elif isinstance(factory, type) and issubclass(factory, native.Connection):
            factory = _derived(factory, file_connections.Connection)
        return real(database, factory=factory, **options)

    replacement = sites.replace(native, "connect", connect)
    for module in filter(None, map(sys.modules.get, ("sqlite3", "sqlite3.dbapi2"))):
        if getattr(module, "connect", None) is real:
            vars(module)["connect"] = replacement


@functools.lru_cache(256)
def _derived(factory: type, base: type) -> type:
    return (
        factory
        if issubclass(factory, base)
        else type(factory.__name__, (factory, base), {"__module__": factory.__module__})
    )


def _replace_class(dbapi: Any) -> None:
    """So that a connection is recorded however it is opened, even by a subclass."""
    from upwell._worker.effects.sqlite import file_connections

    for module in filter(None, (dbapi, sys.modules.get("sqlite3"))):
        vars(module)["Connection"] = file_connections.Connection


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
    connections = sys.modules.get(f"{__package__}.connections")
    time_ns, dice = Recorder.wall_ns(_SITE), connections and getattr(connections.running, "dice", None)
    julian_ms[0] = _EPOCH_IN_JULIAN_MS + (dice.time_ns(time_ns) if dice else time_ns) // _NS_PER_MS
    return _SQLITE_OK
