"""Decides whether a class's own pickling can be relied on, where there is no way round it."""

from __future__ import annotations

import contextlib
import os
import pickle
import re
import signal
import sys
import warnings
import weakref
from collections.abc import Callable, Collection, Iterator
from typing import Any

from upwell._core import procfs
from upwell._core.process import process
from upwell._worker.checkpoint.pickle import instances, origins
from upwell._worker.checkpoint.pickle.fingerprints import fingerprint
from upwell._worker.effects.files import descriptors, handles
from upwell._worker.effects.processes import segments

_TRIAL_LIMIT_S, _QUESTION_LIMIT_S = 60, 2
_ALL_IS_WELL = "\n"
_CONNECTIONS = frozenset({"socket", "ssl", "http", "sqlite3", "concurrent", "threading", "urllib3", "httpx", "grpc"})
"""Packages whose objects lead to state that is elsewhere, so that a new one is as good as the old."""
_HANDLE_NAME = re.compile(r"(^|_)(fd|fileno|descriptor|pid)$")
_DESTRUCTIVE_EVENTS = frozenset({"os.remove", "os.rmdir", "os.rename", "os.truncate", "shutil.rmtree"})
_OUTGOING_EVENTS = "socket.", "subprocess.", "os.system", "os.kill", "os.mkdir", "os.posix_spawn"


def is_handle(name: str, value: Any) -> bool:
    """A number that means something only to this process."""
    return type(value) is int and bool(_HANDLE_NAME.search(name))


def refuse_descriptors(obj: Any) -> Any:
    """A reducer, for a class without hooks, in an actor that opens files by their numbers."""
    bare = [it for it in descriptors.held_by(obj) if (handle := handles.find(it)) and not handle.has_object]
    for name, value in instances.attributes_of(obj).items():
        items = value.values() if type(value) is dict else value if type(value) in (list, tuple, set) else ()
        if bare and any(type(it) is int and it in bare for it in items):
            raise pickle.PicklingError(f"{type(obj).__name__}.{name} has a file descriptor: keep os.fdopen() of it")
        if descriptors.is_open_in(obj, value) or (is_handle(name, value) and os.path.lexists(procfs.link_to(value))):
            raise pickle.PicklingError(f"{type(obj).__name__}.{name} is a file descriptor: keep os.fdopen() of it")
    return instances.reduce_plain(obj)


def check_rebuilding(obj: Any, reduced: Any, names: Collection[str], *, is_actor: bool) -> list[str]:
    """Raises unless the hooks can be believed to stand in for these attributes, which cannot be saved.

    Returns those that loading must then be seen to bring back.
    """
    kind, attributes = type(obj), instances.attributes_of(obj)
    if not instances.has_unknown_hooks(kind):
        return []
    state, needed = reduced[2], []
    is_ezpickle = any(base.__name__ == "EzPickle" for base in kind.__mro__)
    if type(state) is dict:
        stands_in = any(value is not None and attributes.get(name) is not value for name, value in state.items())
    else:
        stands_in = origins.is_users(kind)
    for name in names:
        value = attributes[name]
        if is_handle(name, value) or _is_connection(value):
            continue
        if is_ezpickle or not (stands_in or (is_actor and not isinstance(value, Iterator))):
            raise pickle.PicklingError(
                f"{kind.__name__}.{name} is a {type(value).__name__}, which cannot be pickled, and its class's own "
                "pickling leaves it out"
            )
        needed.append(name)
    return needed


def _is_connection(value: Any) -> bool:
    if (package := origins.package_of(type(value).__module__)) == "sqlite3" and hasattr(value, "in_transaction"):
        files = [file for _, _, file in value.execute("pragma database_list")]
        return all(files) and not value.in_transaction
    return package in _CONNECTIONS


def try_round_trip(obj: Any, copy: Callable[[Any], Any], needed: Collection[str], name: str = "") -> None:
    """Raises unless a copy loads, and has these attributes."""
    cuda = getattr(sys.modules.get("torch"), "cuda", None)
    if cuda and cuda.is_initialized():  # A fork cannot use it.
        return

    def complain(_pipe: int) -> str:
        sys.addaudithook(_spare_files)
        segments.is_trial = instances.is_trial = True
        try:
            loaded = instances.attributes_of(copy(obj))
        except BaseException as error:
            return f"does not load: {error!r}"
        lost = [it for it in needed if type(loaded.get(it)) is not type(instances.attributes_of(obj)[it])]
        return f"comes back without its {lost[-1]}" if lost else _ALL_IS_WELL

    if (complaint := _in_fork(complain, _TRIAL_LIMIT_S)) != _ALL_IS_WELL:
        name = name or (obj.__name__ if isinstance(obj, type) else type(obj).__name__)
        raise pickle.PicklingError(f"a pickled {name} {complaint or 'crashes or hangs as it is loaded'}")


def are_hooks_needless(obj: Any) -> bool:
    """Whether its hooks are sure to make a new instance, and to leave out no handle. Its attributes then do as well.

    They are asked where they can change neither this object nor any file.
    """

    def ask(pipe: int) -> str:
        _isolate(pipe)
        reduced = instances.ask_hooks(obj)
        has_handle = any(is_handle(*attribute) for attribute in instances.left_out(obj, reduced).items())
        is_new = instances.makes_a_new_instance(obj, reduced) or _gives_a_new_one_each_time(obj, reduced)
        return _ALL_IS_WELL if is_new and not has_handle else ""

    return _in_fork(ask, _QUESTION_LIMIT_S) == _ALL_IS_WELL


def may_hooks_change(obj: Any, failures: Any = (TypeError, pickle.PicklingError)) -> bool:
    """Unless they are seen to leave the object as it is now, or to fail so. A fork can use no GPU and no file."""

    def ask(pipe: int) -> str:
        _isolate(pipe)
        before = fingerprint(obj)
        with contextlib.suppress(failures):
            instances.ask_hooks(obj)
        return _ALL_IS_WELL if fingerprint(obj) == before else ""

    return _in_fork(ask, _QUESTION_LIMIT_S) != _ALL_IS_WELL


def ask_needed_hooks(obj: Any, actor_class: type) -> Any:
    """An actor that has pickles only for its GPU's sake does without them, rather than be changed by its user's hooks.

    A library's are believed, since many go by way of a temporary file.
    """
    kind = type(obj)
    is_doubted = kind is actor_class or instances.has_users_hooks(kind)
    if is_doubted and process.actor and process.actor.uses_gpu and may_hooks_change(obj, Exception):
        what = "it" if kind is actor_class else f"its {kind.__name__}"
        raise pickle.PicklingError(f"only its own hooks can pickle {what}, and they change it or a file")
    return instances.ask_hooks(obj)


def _isolate(pipe: int) -> None:
    nowhere = os.open(os.devnull, os.O_RDWR)
    sys.addaudithook(_forbid_changes)
    for descriptor in set(procfs.descriptors()) - {pipe}:
        os.dup2(nowhere, descriptor)


def _gives_a_new_one_each_time(obj: Any, reduced: Any) -> bool:
    """Of the function that a reduction names, which might look the object up, or enter it in a table."""
    if type(reduced) is not tuple:
        return False
    made, bare = reduced[0](*reduced[1]), object()
    is_unshared = sys.getrefcount(made) == sys.getrefcount(bare) and not weakref.getweakrefcount(made)
    return type(made) is type(obj) and is_unshared


def _in_fork(work: Callable[[int], str], limit_s: int) -> str:
    """There neither a hook nor a copy's `__del__` can harm the actor. The answer is empty if it fails or hangs."""
    reading, writing = os.pipe()
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Of forking beside threads. The alarm ends a child that they leave stuck.
        child = os.fork()
    if child == 0:
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(limit_s)
            process.attachment = (None,)  # type: ignore[assignment]  # Or a hook that used the API would start a cluster.
            os.write(writing, work(writing).encode(errors="replace"))
        finally:
            os._exit(0)
    os.close(writing)
    answer = os.read(reading, 4096).decode(errors="replace")
    os.close(reading)
    os.waitpid(child, 0)
    return answer


def _forbid_changes(event: str, arguments: tuple[Any, ...]) -> None:
    is_write = event == "open" and arguments[2] & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC)
    if is_write or event in _DESTRUCTIVE_EVENTS or event.startswith(_OUTGOING_EVENTS):
        os._exit(0)


def _spare_files(event: str, arguments: tuple[Any, ...]) -> None:
    is_truncation = event == "open" and arguments[2] & os.O_TRUNC and type(arguments[0]) is not int
    if (is_truncation and os.path.isfile(arguments[0])) or event in _DESTRUCTIVE_EVENTS:
        raise PermissionError(f"it would overwrite or remove {arguments[0]}")
