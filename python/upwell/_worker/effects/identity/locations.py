"""Records where user code is told that it runs. What was true of an earlier process then stands for this one."""

from __future__ import annotations

import functools
import os
import re
import socket
import sys
from typing import Any

from upwell._core import recording
from upwell._core.recording import locate, told
from upwell._native import AppendRun, ChildChanges, Nondeterminism, Recorder
from upwell._worker.effects.identity import thread_ids
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import owned, pids

_SOURCES = {
    "os": ("getpid", "getppid"),
    "posix": ("getpid", "getppid"),  # A driver pickles them by these names.
    "socket": ("gethostname", "getfqdn"),
    "platform": ("node",),
}
_PASS_IT_ON = ("multiprocessing.process", "ident"), ("email.utils", "make_msgid")
"""The functions of the standard library that give one to their callers."""
_SCHEDULING = "getaffinity setaffinity getparam setparam getscheduler setscheduler rr_get_interval"
_TAKE_A_PID: dict[str, dict[str, tuple[int, ...]]] = {
    "os": dict.fromkeys(["kill", "killpg", "getpgid", "getsid", "pidfd_open"], (0,))
    | {f"sched_{name}": (0,) for name in _SCHEDULING.split()}
    | {"setpgid": (0, 1), "getpriority": (1,), "setpriority": (1,)},
    "resource": {"prlimit": (0,)},
}
"""Which arguments of each function are PIDs."""
_WATCHERS = "ps|top|lsof|pidstat|pstree|taskset|renice|ionice|chrt|prlimit|py-spy"
_AS_AN_OPTION = rf"\b(?:{_WATCHERS})(?:[ \0][^|;&\n]*?)?[ \0](?:-c?p|--pid)[ \0=]*"
_AS_A_PARENT = r"[ \0]--?(?:p?pid|parent(?:[-_]pid)?)[ \0=]"
_IN_A_COMMAND = re.compile(rf"""((?<![^\s\0'"<>=(])/proc/|{_AS_AN_OPTION}|{_AS_A_PARENT})(\d+)\b""")
_OF_A_PROCESS = re.compile(r"^/proc/(\d+)(?=/|$)")

_real_pid, _real_parent, _real_host, _real_address = os.getpid, os.getppid, socket.gethostname, socket.gethostbyname


def install() -> None:
    os.register_at_fork(after_in_child=told.clear)
    for module, names in _SOURCES.items():
        for name in names:
            when_imported(module, functools.partial(_record, name))
    for module, functions in _TAKE_A_PID.items():
        for name, places in functions.items():
            when_imported(module, functools.partial(_translate_pids, name, places))
    when_imported("psutil", _translate_process)
    thread_ids.install()
    _record_own_address()


def note_former_pid(pid: int) -> None:
    """Of the process that this one is an image of. A library may have kept it."""
    told.setdefault(("getpid", pid), pid)
    pids.note_earlier(pid)
    recording.has_told_former = True


def present_pid(pid: Any) -> Any:
    if not told or not isinstance(pid, int):
        return pid
    pid = int(pid)
    if pid.bit_length() < 32 and (child := Nondeterminism.present_child(pid)) != pid:
        return child
    return _real_pid() if ("getpid", pid) in told else _real_parent() if ("getppid", pid) in told else pid


def present_path(path: str) -> str:
    """For what is under /proc."""
    return _OF_A_PROCESS.sub(lambda found: f"/proc/{present_pid(int(found[1]))}", path) if told else path


def present_command(command: Any) -> Any:
    """Only where a number can be nothing but a PID. Any other is translated in the command's system calls."""
    command = owned.follow_in_command(command)
    if not (former := [pid for kind, pid in told.copy() if kind == "getpid" and pid != _real_pid()]):
        return command
    is_named = any(str(pid) in str(command) for pid in former)
    ChildChanges.expect_former_pids(former, is_named or "getpid" in recording._ever_told)
    return _with_present_pids(command)


def _with_present_pids(command: Any) -> Any:
    if isinstance(command, str):
        return _IN_A_COMMAND.sub(lambda found: f"{found[1]}{present_pid(int(found[2]))}", command)
    if not isinstance(command, list | tuple) or not all(isinstance(it, str | os.PathLike) for it in command):
        return command
    return _with_present_pids("\0".join(map(os.fsdecode, command))).split("\0")


def _record(name: str, module: Any) -> None:
    real = getattr(module, name)

    def tell(*args: Any, **keywords: Any) -> Any:
        frame = sys._getframe().f_back
        if args or keywords or not frame:
            return real(*args, **keywords)
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) in _PASS_IT_ON and frame.f_back:
            frame = frame.f_back
        if (author := sites.author_of(frame.f_code.co_filename)) is sites.Author.USER:
            return locate(name, sites.at(frame, name, depth=1), real)
        if name != "getpid" or author is sites.Author.ENGINE:
            return real()
        may_show = author is sites.Author.PACKAGE and not sites.only_compares(frame)
        may_show &= frame.f_code.co_filename not in pids.file_namers
        if may_show and Recorder.is_recording() and not sites.is_importing(frame):
            pids.is_told_to_package = True
            AppendRun.revoke_permits()
            Nondeterminism.note()
        return pids.for_library()

    sites.replace(module, name, tell)


def _translate_pids(name: str, places: tuple[int, ...], module: Any) -> None:
    if not (real := getattr(module, name, None)):
        return

    def call(*args: Any, **keywords: Any) -> Any:
        return real(*(present_pid(it) if place in places else it for place, it in enumerate(args)), **keywords)

    sites.replace(module, name, call)


def _translate_process(psutil: Any) -> None:
    """It knows a process by its PID and the time when that began, so neither may be an earlier process's."""
    real = psutil.Process.__init__

    def begin(self: Any, pid: Any = None) -> None:
        if (pid := present_pid(pid)) not in (None, _real_pid()):
            return real(self, pid)  # type: ignore[no-any-return]
        was_paused = Recorder.set_paused(True)
        try:
            real(self, pid)
        finally:
            Recorder.set_paused(was_paused)

    sites.replace(psutil.Process, "__init__", begin)


def _record_own_address() -> None:
    """An earlier machine's name may resolve no longer, and its address cannot be bound here."""

    def resolve(host: Any, /) -> str:
        if type(host) is not str or ("gethostname", host) not in told:
            return _real_address(host)
        frame, ask = sys._getframe().f_back, functools.partial(_real_address, _real_host())
        if not frame or not sites.is_by(frame, sites.Author.USER):
            return ask()
        return locate("gethostbyname", sites.at(frame, "gethostbyname", depth=1), ask)

    sites.replace(socket, "gethostbyname", resolve)
