"""The output snapshots of a task that may have read a secret are *sealed*: encrypted by a key that only the nodes'
memory has."""

from __future__ import annotations

import contextlib
import mmap
import os
from collections.abc import Iterator
from typing import Any

from upwell import _native

LACK = "the key to its secrets"


@contextlib.contextmanager
def sealed(buffers: list[Any], *, is_secret: bool) -> Iterator[list[Any]]:
    """A link has one at most. Its copy is not on the heap, where the next output snapshot would find that among its
    changes."""
    if not (buffers and is_secret):
        yield buffers
        return
    with mmap.mmap(-1, len(buffers[0]), flags=mmap.MAP_PRIVATE) as copy:
        copy.write(buffers[0])
        yield [copy, _native.seal(os.environ["UPWELL_SOCKET"], copy)]


def unsealed(buffers: list[Any]) -> list[Any] | None:
    """Those of any link, as they would be if it were not sealed. None if this node lacks the key."""
    if len(buffers) < 2:
        return buffers
    with contextlib.suppress(ConnectionRefusedError):  # A debugger's stand-in for a node has no keys.
        contents = mmap.mmap(-1, len(buffers[0]), flags=mmap.MAP_PRIVATE)
        if _native.unseal(os.environ["UPWELL_SOCKET"], bytes(buffers[1]), buffers[0], contents):
            return [contents]
    return None
