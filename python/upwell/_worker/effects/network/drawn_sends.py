"""Keeps a replay from sending a server another native draw than the first attempt did.

A savepoint has what was drawn before connecting. After a later draw, sends log their checksums and wait for a cut. That
holds a connection, and so is in reserve: only a replay that comes to send other bytes turns to it.
"""

from __future__ import annotations

import os
import zlib

from upwell._core.recording import excused, site_of
from upwell._native import Nondeterminism, Recorder
from upwell._worker.replay import children, notices

_COMPARED_SENDS = 64
"""After each draw. Any number may follow one, and a save takes up to a hundred times as long as a send."""

unconnected: list[int] = []
"""The inode of the socket for whose sake a savepoint is being taken."""
_seen_draws = _covered_draws = _sends_left = 0


def count_draws() -> int:
    draws = Nondeterminism.count_unsaved_draws()
    return draws if draws and Recorder.is_durable() and not children.is_child else 0


def save_before_connecting(descriptor: int) -> None:
    """Call it only while no connection is open."""
    if count_draws():
        unconnected.append(inode := excused(os.fstat)(descriptor).st_ino)
        try:
            Nondeterminism.save_ahead()
        finally:
            unconnected.remove(inode)


def compare(position: tuple[int, ...], data: memoryview) -> None:
    """`position` stands for all that both sides have said, since other answers may rightly get other replies."""
    global _seen_draws, _covered_draws, _sends_left
    if (draws := count_draws()) != _seen_draws:
        _seen_draws, _sends_left = draws, _COMPARED_SENDS
    has_inputs = (Recorder.usage() or (0,))[0]  # Whoever went on from an earlier cut would read those afresh.
    if _sends_left > 0:
        _sends_left, checksum = _sends_left - 1, zlib.crc32(data).to_bytes(4, "little")
        if past := Recorder.recall_or_record_aside(site_of("sent after a draw", *position), checksum):
            if past != checksum:
                notices.refuse("sent", "it came to send a server other bytes than before")
            return
    elif not has_inputs:
        return
    if has_inputs or draws != _covered_draws:
        _covered_draws = draws
        Nondeterminism.cover_send()
