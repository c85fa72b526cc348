"""What code is told of its machine, such as the number of cores. A replay on another is told the same."""

from __future__ import annotations

import errno
import os
import resource
from typing import Any

from upwell._core.recording import replayed_aside, site_of
from upwell._native import Nondeterminism, Recorder
from upwell._worker.effects.files import questions
from upwell._worker.patching import sites
from upwell._worker.replay import outside

_QUESTIONS = {
    "os": "cpu_count process_cpu_count sched_getaffinity getpriority sysconf confstr uname getlogin get_terminal_size",
    "platform": "uname platform libc_ver",
    "resource": "getrlimit",
    "socket": "if_nameindex",
    "psutil": "net_if_addrs net_if_stats users",
    "psutil:Process": "cpu_affinity cpu_num",
}
_CREDENTIALS = {"os": "getuid geteuid getresuid getgid getegid getresgid getgroups", "getpass": "getuser"}
"""Recorded only for the user's own code. A library compares them with the owners of files that it has just made."""
_GROUPS = {"os": "getpgid getpgrp getsid"}
"""Not recorded, since a replay would then signal a group that may have become a stranger's."""


def install() -> None:
    """After every other shim of these functions, since this one looks at its caller."""
    questions.replace_all(_QUESTIONS, _asking)
    questions.replace_all(_CREDENTIALS, lambda real, name: _asking(real, name, is_for_libraries=False))
    questions.replace_all(_GROUPS, _noting)
    real_set_affinity, real_set_limit = os.sched_setaffinity, resource.setrlimit

    def set_affinity(pid: int, mask: Any, /) -> None:
        try:
            real_set_affinity(pid, mask)
        except OSError as error:  # A replay may choose among the cores of another machine.
            if error.errno != errno.EINVAL or not (Recorder.is_replaying() or Recorder.has_changes_ahead()):
                raise

    def set_limit(kind: int, limits: Any, /) -> None:
        site = site_of("setrlimit", kind)
        try:
            real_set_limit(kind, limits)
            replayed_aside(site, True)
        except ValueError:  # A replay may ask for what only another machine allowed.
            if not replayed_aside(site, False):
                raise
            _, most = resource.getrlimit(kind)
            soft, hard = (min(it, most, key=lambda limit: limit % 2**64) for it in limits)
            real_set_limit(kind, (soft, hard))

    sites.replace(os, "sched_setaffinity", set_affinity)
    sites.replace(resource, "setrlimit", set_limit)


def _asking(real: Any, name: str, *, is_for_libraries: bool = True) -> Any:
    def ask(*args: Any, **keywords: Any) -> Any:
        asker = outside.asker()
        if not asker or not (is_for_libraries or sites.is_by(asker[0], sites.Author.USER)):
            return real(*args, **keywords)
        site = sites.at(asker[0], name, *(it for it in args if type(it) is str), depth=1)
        try:
            answer = real(*args, **keywords)
        except (OSError, KeyError, ValueError) as error:  # It may have no terminal, no such user, or no such name.
            answer = error
        try:
            if isinstance(answer := replayed_aside(site, answer), Exception):
                raise answer
            return answer
        finally:
            del answer  # An error would refer to itself by this frame, and keep all of its callers' variables.

    return ask


def _noting(real: Any, _name: str) -> Any:
    def ask(*args: Any, **keywords: Any) -> Any:
        if (frame := sites.caller()) and sites.is_by(frame, sites.Author.USER):
            Nondeterminism.note()
        return real(*args, **keywords)

    return ask
