"""Records where user code is told that it runs. What was true of an earlier process then stands for this one."""

from __future__ import annotations

import functools
import os
import re
import socket
import sys
from typing import Any

from upwell._recording import locate, told
from upwell._worker.imports import when_imported
from upwell._worker.inputs import sites

_SOURCES = {"os": ("getpid", "getppid"), "socket": ("gethostname", "getfqdn"), "platform": ("node",)}
_TAKE_A_PID = ["kill", "getpgid", "getsid", "pidfd_open", "sched_getaffinity", "sched_setaffinity"]
_OF_A_PROCESS = re.compile(r"^/proc/(\d+)(?=/|$)")

_real_pid, _real_host = os.getpid, socket.gethostname


def install() -> None:
    os.register_at_fork(after_in_child=told.clear)
    for module, names in _SOURCES.items():
        for name in names:
            when_imported(module, functools.partial(_record, name))
    for name in filter(functools.partial(hasattr, os), _TAKE_A_PID):
        _translate_pid(name)
    _translate_bound_host()


def note_former_pid(pid: int) -> None:
    """Of the process that this one is an image of. A library may have kept it."""
    told.setdefault(("getpid", pid), pid)


def present_pid(pid: Any) -> Any:
    return _real_pid() if told and type(pid) is int and ("getpid", pid) in told else pid


def present_path(path: str) -> str:
    """For what is under /proc."""
    return _OF_A_PROCESS.sub(lambda found: f"/proc/{present_pid(int(found[1]))}", path) if told else path


def _record(name: str, module: Any) -> None:
    real = getattr(module, name)

    def tell(*args: Any, **keywords: Any) -> Any:
        frame = sys._getframe().f_back
        if args or keywords or not frame or not sites.is_by(frame, sites.Author.USER):
            return real(*args, **keywords)
        return locate(name, sites.at(frame, name, depth=1), real)

    sites.replace(module, name, tell)


def _translate_pid(name: str) -> None:
    real = getattr(os, name)

    def call(pid: Any, *args: Any, **keywords: Any) -> Any:
        return real(present_pid(pid), *args, **keywords)

    sites.replace(os, name, call)


def _translate_bound_host() -> None:
    real = socket.socket.bind

    def bind(self: socket.socket, address: Any, /) -> None:
        if told and type(address) is tuple and address and type(host := address[0]) is str:
            if ("address", host) in told:
                from upwell import _cluster

                address = _cluster.node_address(), *address[1:]
            elif any((name, host) in told for name in ("gethostname", "getfqdn", "node")):
                address = _real_host(), *address[1:]
        real(self, address)

    sites.replace(socket.socket, "bind", bind)
