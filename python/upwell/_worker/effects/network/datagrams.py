"""A datagram that is in the log is not sent again, by a task or an actor that only sends them, as metrics are sent.

A socket that listens too holds a conversation. If that was open at the death, a replay says it all again (`repeats`).
The process is saved as it is closed. A replay holds back what is in the log until it knows which kind it has.

What native code has drawn is in no log. So a datagram that may show that waits for an output snapshot, which is in
reserve, and a replay that comes to send another turns to that. But a conversation is held again, since a snapshot may
have lost its answer.
"""

from __future__ import annotations

import _socket
import collections
import contextlib
import weakref
import zlib
from collections.abc import Callable
from typing import Any

from upwell._core.process import process
from upwell._core.recording import exempted, recall, record, site_of
from upwell._native import Nondeterminism, Recorder
from upwell._worker.patching import sites
from upwell._worker.replay import children, entropy, outside, repeats

_MAX_HELD = 1024
_DNS_PORT = 53
"""A question there changes nothing."""
_raw: Any = _socket.socket


class _WorkItem:
    def __init__(self, name: bytes | None) -> None:
        self.name = name
        self.listeners: weakref.WeakSet[Any] = weakref.WeakSet()
        self.senders: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()
        """Each with the site at which its closing is logged."""
        self.askers: weakref.WeakSet[Any] = weakref.WeakSet()
        """The listeners that may have been answered what is in the log."""
        self.held: collections.deque[tuple[Any, bytes, Any]] = collections.deque(maxlen=_MAX_HELD)
        self.compared: dict[int, bool] = {}
        """By site, whether datagrams are compared after a draw."""
        self.drawn_sites: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()

    def stop_comparing(self) -> None:
        for sender, site in list(self.drawn_sites.items()):
            if self.compared[site] and self.hearers_of(sender) and Recorder.is_recording():
                self.compared[site] = False
                record(site_of("listened", site), None)
                outside.save(waits=False)

    def hearers_of(self, sender: Any) -> list[Any]:
        """Where its answers may come. A listener that sends is taken to hear only its own."""
        others = (it for it in list(self.listeners) if it not in self.senders and _raw.fileno(it) >= 0)
        return [sender] if sender in self.listeners else list(others)

    def allow_repeat(self, sender: Any, address: Any) -> None:
        if recall(self.senders[sender]):  # Its closing has had an output snapshot, which may be in reserve.
            repeats.doubt()
        repeats.allow(f"an exchange of datagrams with {repeats.name_of(address)}")


_latest = _WorkItem(None)


def work_item_name() -> bytes | None:
    return (
        process.actor.id if process.actor else input_stream.step if (input_stream := Recorder.input_stream()) else None
    )


def _job() -> _WorkItem:
    global _latest
    if (name := work_item_name()) and name != _latest.name:
        _latest = _WorkItem(name)
    return _latest


def is_for_them(sock: Any) -> bool:
    return bool(_raw.type.__get__(sock) == _socket.SOCK_DGRAM)


def note_listening(sock: Any) -> None:
    """Whoever asks for a socket's number may be about to."""
    if not is_for_them(sock) or sock in (work_item := _job()).listeners:
        return
    work_item.listeners.add(sock)
    if work_item.senders:
        work_item.askers.add(sock)
        work_item.stop_comparing()
    for entry in [it for it in work_item.held if work_item.hearers_of(it[0])]:
        work_item.held.remove(entry)
        sender, data, address = entry
        work_item.allow_repeat(sender, address)
        with contextlib.suppress(OSError), contextlib.closing(_raw(sender.family, _socket.SOCK_DGRAM)) as spare:
            _raw.sendto(sender if _raw.fileno(sender) >= 0 else spare, data, address)


def cover_draw(sock: Any, site: int, content: Any) -> None:
    """Ahead of a send."""
    if not (Nondeterminism.has_drawn() and Recorder.is_durable()) or children.is_child:
        return
    if (work_item := _job()).hearers_of(sock):
        return
    if site not in work_item.compared:
        work_item.compared[site] = not recall(site_of("listened", site))
    if work_item.compared[site]:
        work_item.drawn_sites[sock], checksum = site, zlib.crc32(content).to_bytes(4, "little")
        if (past := Recorder.recall_or_record_aside(site_of("drawn", site), checksum)) is None:
            Nondeterminism.cover_send()
        elif past != checksum:
            repeats.doubt()


def end_conversation(sock: Any) -> bool:
    """For one that has been closed. Returns whether the process must be saved, so that no replay holds that again."""
    if sock not in _latest.askers or not Recorder.is_recording():
        return False
    _latest.askers.discard(sock)
    for sender, site in list(_latest.senders.items()):
        if sender is sock or sock not in _latest.senders:
            record(site, None)
    return True


def sending(real: Any, may_die_too: Callable[[str], bool]) -> Any:
    """For `send`, `sendall` or `sendto`. It waits for no save, since a network may deliver a datagram twice too."""

    def send(self: Any, data: Any, /, *args: Any) -> Any:
        if not is_for_them(self) or not (asker := outside.asker()):
            return real(self, data, *args)
        Recorder.note_unrecorded()
        try:
            address = args[-1] if args and not isinstance(args[-1], int) else _raw.getpeername(self)
            content = b"".join([data])
        except (OSError, TypeError):  # The socket has an error of its own for that.
            address = None
        if address is None or (isinstance(address, tuple) and address[1:2] == (_DNS_PORT,)):
            return real(self, data, *args)
        if may_die_too(str(address[0]) if isinstance(address, tuple) else "localhost"):
            return real(self, data, *args)
        site = sites.at(asker[0], "datagram", outside.describe(address))
        outside.touch()
        if self not in (work_item := _job()).senders:
            past = recall(place := site_of("closing", site))
            work_item.senders[self] = past[0] if past else record(place, site_of(exempted(entropy.real_urandom)(8)))
        work_item.askers.update(hearers := work_item.hearers_of(self))
        cover_draw(self, work_item.senders[self], content)
        if (past := recall(site)) and past[0][0] == zlib.crc32(content):
            if not hearers:
                work_item.held.append((self, content, address))
                return past[0][1]
            work_item.allow_repeat(self, address)
            return real(self, data, *args)
        count = real(self, data, *args)
        record(site, (zlib.crc32(content), count))
        outside.save(waits=False)
        return count

    return send
