"""Records the time that NumPy reads in C, for `np.datetime64("now")` and `"today"`.

The loader has written the address of libc's `time` among NumPy's imports, and that of a shim is put in its place.
"""

from __future__ import annotations

import ctypes
import mmap
import os
import sys
from typing import Any

from upwell._core import procfs
from upwell._core.recording import site_of
from upwell._native import Recorder
from upwell._worker.patching.import_hooks import when_imported

_SITE = site_of("the time in NumPy")
_NS_PER_S = 1_000_000_000
_WORD_BYTES = ctypes.sizeof(ctypes.c_void_p)
_libc = ctypes.CDLL(None)


def install() -> None:
    for package in "_core", "core":
        when_imported(f"numpy.{package}._multiarray_umath", _redirect)


@ctypes.CFUNCTYPE(ctypes.c_long, ctypes.POINTER(ctypes.c_long))  # type: ignore[untyped-decorator]
def _time(place: Any) -> int:
    seconds = Recorder.wall_ns(_SITE) // _NS_PER_S
    if place:
        place[0] = seconds
    return seconds


def _address_of(function: Any) -> bytes:
    return (ctypes.cast(function, ctypes.c_void_p).value or 0).to_bytes(_WORD_BYTES, sys.byteorder)


def _redirect(module: Any) -> None:
    path = os.path.realpath(getattr(module, "__file__", None) or "")
    for start, end, access, *_, name in procfs.regions(path):
        if name != path or access not in ("r--p", "rw-p"):
            continue
        offset = ctypes.string_at(start, end - start).find(_address_of(_libc.time))
        if offset >= 0 and offset % _WORD_BYTES == 0:
            page = ctypes.c_void_p(start + offset - offset % mmap.PAGESIZE), ctypes.c_size_t(mmap.PAGESIZE)
            if _libc.mprotect(*page, mmap.PROT_READ | mmap.PROT_WRITE) == 0:
                ctypes.memmove(start + offset, _address_of(_time), _WORD_BYTES)
                _libc.mprotect(*page, mmap.PROT_READ | (mmap.PROT_WRITE if "w" in access else 0))
