"""What a submitted script prints. All of it is saved as values, and it is also sent as it comes, by events."""

from __future__ import annotations

import array
import collections
import contextlib
import ctypes
import fcntl
import os
import pickle
import signal
import sys
import tempfile
import termios
import threading
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

from upwell._core import high_descriptors, procfs, script_files
from upwell._core.objects import get
from upwell._core.process import process
from upwell._core.recording import exempted, unrecorded
from upwell._core.serialization import dumps
from upwell._native import JobNotes, Nondeterminism, ObjectRef, Spooler
from upwell._worker.run.output import needs_output_snapshot
from upwell.exceptions import RayError

if TYPE_CHECKING:
    from upwell._native import Outgoing, Run, Session

OUTPUT_TOPIC = "script"
"""Of events that have a stream's index, an offset in it, and the bytes from there on as Latin-1."""
_PIECE_BYTES = 4 << 20
_RELAY_PERIOD_S = 0.5
_RELAY_LIMIT_BYTES = 16 << 10
"""In each period, for the dashboard."""
_STREAM_LIMIT_BYTES = 256 << 10
"""In each period. The rest follows later."""
_KEPT_LIMIT_BYTES = 2 << 20
"""The same, for the job's shard, which keeps it for `upwell logs`."""
_LAST_KEPT_BYTES = 16 << 20
"""Of what is still to be sent when a script ends, no more than the last so much is."""
_NOTE_BYTES = 256 << 10
_REPEAT_EVERY = 20
"""One event in so many repeats what came before it, since events are lost when a driver changes its node."""
_LINE_LIMIT_BYTES = 64 << 10
_NO_DRIVER = "0" * 24
_SCRIPTS_SIGNALS = signal.SIGHUP, signal.SIGINT, signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM, signal.SIGTERM
"""The threads that start here block these, or they would be given one that the script has blocked to take later."""
_PUNCH_HOLE = 0x3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
_SPOOLING_S, _TICK_S = 1.0, 0.0005


class Stretch(NamedTuple):
    """What a stream was given while a command ran. A replay that skips the command writes it again."""

    start: int
    lost_bytes: int
    """Of a flood, ahead of the `data`."""
    data: bytes


class Ending(NamedTuple):
    """The first two fields are buffers, which are filled in once the interpreter has ended."""

    status: Any
    """One byte. If the script has crashed for the last time, another follows: its signal, or 0."""
    rests: list[Any]
    """Of stdout and stderr, after their pieces."""
    pieces: list[list[ObjectRef[bytes]]]
    successor: ObjectRef[Ending] | None = None
    """If the script was started afresh, only this counts."""


class Follower:
    """Shows a script's output as it comes. Of a script that is run again, it skips what is the same as before."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._is_over = False
        self._shown = [tempfile.TemporaryFile() for _ in range(2)]  # noqa: SIM115

    def handle_event(self, event: str) -> None:
        index, offset, text = event.split(" ", 2)
        with self._lock:
            if not self._is_over:
                self._show(int(index), int(offset), text.encode("latin-1"))

    def finish(self, ending: Ending) -> None:
        with self._lock:
            self._is_over = True
        for index, (pieces, rest) in enumerate(zip(ending.pieces, ending.rests, strict=True)):
            for number, piece in enumerate(pieces):
                self._show(index, number * _PIECE_BYTES, get(piece))
            self._show(index, len(pieces) * _PIECE_BYTES, bytes(rest))

    def finish_with_tail(self, index: int, ids: list[str], offset: int, data: bytes) -> None:
        """For a script that has died, and so has no `Ending`."""
        with self._lock:
            self._is_over = True
        with contextlib.suppress(RayError):  # They have expired.
            for number, piece in enumerate(ids):
                self._show(index, number * _PIECE_BYTES, get(ObjectRef.from_hex(piece)))
        if (missing_bytes := offset - self._shown[index].seek(0, os.SEEK_END)) > 0:
            print(f"upwell: {missing_bytes} bytes of the output have not been kept", file=sys.stderr)
            self._shown[index].truncate(offset)
        self._show(index, offset, data)

    def _show(self, index: int, offset: int, data: bytes) -> None:
        shown, stream = self._shown[index], (sys.stdout, sys.stderr)[index]
        if offset > (size_bytes := shown.seek(0, os.SEEK_END)):
            return  # What is missing will come again, at the latest with the result.
        shown.seek(offset)
        before = shown.read(len(data))
        news = data[len(before) :]
        if not data.startswith(before):
            same_bytes = next(at for at, (old, new) in enumerate(zip(before, data, strict=False)) if old != new)
            shown.seek(size_bytes - 1)
            news = b"" if shown.read(1) == b"\n" else b"\n"
            start = shown.seek(max(0, offset + same_bytes - _LINE_LIMIT_BYTES))
            news += shown.read(offset + same_bytes - start).rpartition(b"\n")[2] + data[same_bytes:]
            shown.truncate(offset)
        shown.seek(offset)
        shown.write(data)
        stream.flush()
        stream.buffer.write(news)
        stream.buffer.flush()


class _Stream:
    """One descriptor, so that what extensions and child processes print is kept too. It leads by a pipe to a file."""

    def __init__(self, descriptor: int, driver: str) -> None:
        self.descriptor, self._driver = descriptor, driver
        self.pieces: list[ObjectRef[bytes]] = []
        self.relayed_bytes = self.streamed_bytes = self.noted_bytes = self.kept_from = self.events = 0
        self._is_pipe_carried = False
        """By the last snapshot, since children write to it too."""
        self.divert(0, b"")

    @property
    def saved_bytes(self) -> int:
        return len(self.pieces) * _PIECE_BYTES

    @unrecorded()
    @high_descriptors.out_of_the_way()
    def divert(self, start: int, rest: bytes) -> None:
        self.file = script_files.create(self._driver, self.descriptor)
        self.ids: list[str] = []
        """Of the pieces that can be read even if the script never ends."""
        with open(self.file, "r+b", closefd=False) as file:
            self.kept_from = file.seek(start)
            file.write(rest)
            file.truncate()
        if self._is_pipe_carried:
            return
        self.pipe, writing = os.pipe()
        os.set_blocking(self.pipe, False)
        os.dup2(writing, self.descriptor)
        Nondeterminism.mark_as_sink(self.descriptor)
        os.close(writing)

    def divert_again(self, start: int, rest: bytes) -> None:
        """In a restored process. The relay may have saved another piece since `start` was found."""
        if not self._is_pipe_carried:
            os.close(self.pipe)
        os.close(self.file)
        self.divert(start, rest)
        self.noted_bytes = max(0, self.noted_bytes - _KEPT_LIMIT_BYTES)  # Its last notes may not have left.

    def descriptors(self, *, may_be_written: bool = False) -> list[int]:
        """Those that a snapshot is to leave out."""
        from upwell._worker.replay.children import has_children

        self._is_pipe_carried = has_children() or (may_be_written and self._is_diverted())
        return [self.file] if self._is_pipe_carried else [self.descriptor, self.pipe, self.file]

    def _is_diverted(self) -> bool:
        with contextlib.suppress(OSError):
            return os.path.sameopenfile(self.descriptor, self.pipe)
        return False

    def list_pieces(self) -> None:
        """Once the file is to lack some of them."""
        if len(self.ids) < len(self.pieces):
            self.ids += [piece.hex() for piece in self.pieces[len(self.ids) :]]
            script_files.list_pieces(self._driver, self.descriptor, self.ids)

    def size_bytes(self) -> int:
        return os.fstat(self.file).st_size

    def read(self, start: int, end: int) -> bytes:
        return os.pread(self.file, max(0, end - start), start)

    def position(self) -> int:
        """Once the spooler has moved what has been written to the pipe. It may be waiting for room on the disk."""
        waiting = array.array("i", [0])
        for _ in range(int(_SPOOLING_S / _TICK_S)):
            fcntl.ioctl(self.pipe, termios.FIONREAD, waiting)
            if not waiting[0]:
                break
            time.sleep(_TICK_S)
        return self.size_bytes()

    def since(self, start: int) -> Stretch:
        end = self.position()
        kept_from = min(end, max(start, self.kept_from, end - _LAST_KEPT_BYTES))
        return Stretch(start, kept_from - start, self.read(kept_from, end))

    def repeat(self, stretch: Stretch) -> None:
        """The script's own writes meanwhile are among those bytes, and it has made them again."""
        own = collections.Counter(self.read(stretch.start, self.position()).splitlines(keepends=True))
        with open(procfs.link_to(self.pipe), "wb") as pipe:
            pipe.write(b"\n" * stretch.lost_bytes)
            for line in stretch.data.splitlines(keepends=True):
                own[line] -= 1
                pipe.write(line if own[line] < 0 else b"")


class _InOutputSnapshots:
    """The snapshot hook of an `Output` for an output snapshot, which stops neither of its threads: they may wait for
    it."""

    def __init__(
        self, streams: Sequence[_Stream], spoolers: Callable[[], list[int]], start: Callable[[], None]
    ) -> None:
        self._streams, self._spoolers_descriptors, self._start = streams, spoolers, start
        self._rests = [bytearray() for _ in streams]
        self._starts = [0 for _ in streams]

    def before_snapshot(self) -> list[int]:
        for index, stream in enumerate(self._streams):
            rest = self._unsaved(index)
            rest += stream.read(self._starts[index] + len(rest), stream.size_bytes())
        places = zip(self._streams, self._starts, self._rests, strict=True)
        Spooler.keep_tails([(stream.pipe, stream.file, start + len(rest)) for stream, start, rest in places])
        left = (each for stream in self._streams for each in stream.descriptors(may_be_written=True))
        return [*self._spoolers_descriptors(), *left]

    def after_snapshot(self, *, is_restored: bool) -> None:
        tails = Spooler.take_tails()
        if is_restored:
            for index, stream in enumerate(self._streams):
                self._rests[index] += tails[index]
                stream.divert_again(self._starts[index], bytes(self._rests[index]))
            self._start()

    def _unsaved(self, index: int) -> bytearray:
        start = self._streams[index].saved_bytes
        del self._rests[index][: start - self._starts[index]]
        self._starts[index] = start
        return self._rests[index]


class Output:
    def __init__(self, session: Session, name: str, run: Run, checkpoint: Outgoing | None) -> None:
        self._session, self._name, self._driver, self._step = session, name, run.driver, run.id
        self._checkpoint = checkpoint
        self._streams = _Stream(1, run.driver), _Stream(2, run.driver)
        self._rests: list[bytes] = []
        self._is_ending = False
        self.for_output_snapshots = _InOutputSnapshots(self._streams, lambda: self.spoolers_descriptors, self._start)
        self._thread = threading.Thread(name="upwell-relay")
        self._start()
        process.snapshot_hooks.append(self)

    @property
    def spoolers_descriptors(self) -> list[int]:
        return self._spooler.own_descriptors

    def own_descriptors(self) -> list[int]:
        return [*self.spoolers_descriptors, *(stream.file for stream in self._streams)]

    @exempted
    @unrecorded()
    def positions(self) -> list[int]:
        return [stream.position() for stream in self._streams]

    @exempted
    @unrecorded()
    def since(self, positions: list[int]) -> bytes:
        """For `repeat`. It is empty if nothing has been written."""
        stretches = [tuple(stream.since(at)) for stream, at in zip(self._streams, positions, strict=True)]
        return pickle.dumps(stretches) if any(data for *_, data in stretches) else b""

    @exempted
    @unrecorded()
    def repeat(self, written: bytes) -> None:
        for stream, stretch in zip(self._streams, pickle.loads(written), strict=True):
            stream.repeat(Stretch(*stretch))

    def end(self, status: int, is_orderly: bool, successor: ObjectRef[Ending] | None) -> NoReturn:
        self._is_ending = True
        self._stop_relaying()
        self._prepare_ending(successor)
        Spooler.end_script(status, is_orderly)

    def _prepare_ending(self, successor: ObjectRef[Ending] | None = None) -> None:
        blanks = [pickle.PickleBuffer(b"") for _ in range(3)]
        result = dumps(Ending(blanks[0], blanks[1:], [stream.pieces for stream in self._streams], successor))
        offsets = [stream.saved_bytes for stream in self._streams]
        follower = self._driver, OUTPUT_TOPIC
        self._spooler.prepare_ending(self._session, self._step, follower, offsets, result, self._checkpoint)

    def before_snapshot(self) -> list[int]:
        self._spooler.stop()
        self._stop_relaying()
        self._rests = [stream.read(stream.saved_bytes, stream.size_bytes()) for stream in self._streams]
        return [each for stream in self._streams for each in stream.descriptors()]

    def after_snapshot(self, *, is_restored: bool) -> None:
        for stream, rest in zip(self._streams, self._rests, strict=True) if is_restored else ():
            stream.divert_again(stream.saved_bytes, rest)
        self._rests = []
        self._start()

    def _start(self) -> None:
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, _SCRIPTS_SIGNALS)
        try:
            with high_descriptors.out_of_the_way():
                self._spooler = Spooler([(stream.pipe, stream.file) for stream in self._streams])
            self._prepare_ending()
            self._source = f"{self._name} pid={os.getpid()}"
            if not self._thread.is_alive():
                self._is_over = threading.Event()
                self._thread = threading.Thread(target=self._relay, name="upwell-relay", daemon=True)
                self._thread.start()
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def _stop_relaying(self) -> None:
        self._is_over.set()
        self._thread.join()

    def _relay(self) -> None:
        is_last = False
        while not is_last:
            is_last = self._is_over.wait(_RELAY_PERIOD_S)
            for stream in self._streams:
                size_bytes = stream.size_bytes()
                self._send_event(stream, size_bytes, is_last)
                self._send_notes(stream, size_bytes, is_last)
                self._send_lines(stream, size_bytes, is_last)
                self._save(stream, size_bytes)

    def _must_wait(self, is_last: bool) -> bool:
        """For an output snapshot. After the last round comes a result or an image, so that one begins none."""
        may_wait = not is_last or (not self._is_ending and process.has_output_snapshots())
        return may_wait and needs_output_snapshot()

    def _send_event(self, stream: _Stream, size_bytes: int, is_last: bool) -> None:
        start = max(stream.streamed_bytes, stream.kept_from)
        if (end := min(size_bytes, start + _STREAM_LIMIT_BYTES)) > start:
            stream.streamed_bytes, stream.events = end, stream.events + 1
            if stream.events % _REPEAT_EVERY == 0:
                start = max(stream.kept_from, start - _STREAM_LIMIT_BYTES)
            text = f"{stream.descriptor - 1} {start} {stream.read(start, end).decode('latin-1')}"
            self._session.print(self._driver, "event", OUTPUT_TOPIC, text, self._must_wait(is_last))

    def _send_notes(self, stream: _Stream, size_bytes: int, is_last: bool) -> None:
        start = max(stream.noted_bytes, stream.kept_from, size_bytes - _LAST_KEPT_BYTES if is_last else 0)
        end = size_bytes if is_last else min(size_bytes, start + _KEPT_LIMIT_BYTES)
        for offset in range(start, end, _NOTE_BYTES):
            data, place = stream.read(offset, min(end, offset + _NOTE_BYTES)), (self._step, stream.descriptor, offset)
            JobNotes(self._session).wrote(self._driver, place, data, self._must_wait(is_last))
            stream.noted_bytes = offset + len(data)

    def _send_lines(self, stream: _Stream, size_bytes: int, is_last: bool) -> None:
        start = max(stream.relayed_bytes, stream.kept_from, size_bytes - _RELAY_LIMIT_BYTES)
        data = stream.read(start, size_bytes)
        data = data if is_last else data[: max(data.rfind(b"\n"), data.rfind(b"\r")) + 1]
        stream.relayed_bytes = start + len(data)
        for line in data.decode(errors="replace").splitlines():
            self._session.print(_NO_DRIVER, "stdout", self._source, line, False)

    def _save(self, stream: _Stream, size_bytes: int) -> None:
        while (end := stream.saved_bytes + _PIECE_BYTES) <= size_bytes:
            # On the lease, so that it is no part of the history that a re-run is compared with.
            stream.pieces.append(self._session.put_code(dumps(stream.read(stream.saved_bytes, end))))
            self._prepare_ending()
        if stream.kept_from or size_bytes > script_files.KEPT_BYTES:
            stream.list_pieces()
        if (stale_bytes := size_bytes - script_files.KEPT_BYTES) > stream.kept_from:
            # A follower that is further behind waits for the result.
            stream.kept_from = stale_bytes
            ctypes.CDLL(None).fallocate(stream.file, _PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(stale_bytes))
