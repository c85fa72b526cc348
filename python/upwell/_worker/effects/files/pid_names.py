"""Files that a library names by its PID, as TensorBoard does. A library is told its real one, to know a fork by.

So a replay asks for another name, and would write everything again. Instead the first attempt's file takes the new
name, and the log goes on knowing it by the old.
"""

from __future__ import annotations

import contextlib
import os
import re
from os import getpid
from types import FrameType

from upwell._core.recording import recall, record, unrecorded
from upwell._native import Recorder
from upwell._worker.patching import sites
from upwell._worker.replay import disks, owned, pids


def first_name(frame: FrameType, path: str) -> str:
    """For a path that a package is about to open for writing."""
    if path in owned.first_names:
        return owned.first_names[path]
    folder, name = os.path.split(path)
    if str(pid := getpid()) not in name or len(parts := re.split(rf"(?<!\d){pid}(?!\d)", name)) == 1:
        return path
    pids.file_namers.add(frame.f_code.co_filename)
    past = recall(site := sites.at(frame, "named by PID", folder, *parts))
    first: str = past[0] if past else record(site, path)
    if first != path and not _take_over(first, path, re.compile(r"\d+".join(map(re.escape, parts)))):
        return path
    owned.note_use()
    owned.first_names[path] = first
    return first


def _take_over(first: str, path: str, pattern: re.Pattern[str]) -> bool:
    """Not if this attempt has used the old name too, since the number is then no PID."""
    Recorder.doubt_new_change()  # An output snapshot in reserve knows the file by its old name.
    folder, work_item = os.path.dirname(path), owned.work_item_name()
    with unrecorded(), contextlib.suppress(OSError):
        if disks.is_guarded or disks.exists(path) or owned.has(first):
            return False
        namesakes = (os.path.join(folder, name) for name in os.listdir(folder) if pattern.fullmatch(name))
        found = first if disks.exists(first) else next((it for it in namesakes if owned.is_marked(it, work_item)), None)
        if found:
            owned.mark(found, work_item)
            os.rename(found, path)
            return True
    return False
