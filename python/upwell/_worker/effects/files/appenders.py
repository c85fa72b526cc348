"""Makes the writes that the log lacks, of which nearly all are appends. A replay counts off those that it has."""

from __future__ import annotations

import contextlib
import functools
import os
import struct
import time
from os import fstat, lseek, write
from typing import Any

from upwell._core.process import process, thread
from upwell._core.recording import record, site_of, with_exempted_methods
from upwell._native import (
    AppendRun,
    InputStream,
    ProtectedMaps,
    Recorder,
)
from upwell._worker.effects.files import (
    append_marks,
    handles,
    mapped_copies,
    node_appends,
)
from upwell._worker.effects.files.handles import _Written
from upwell._worker.effects.files.logged_writes import MAX_HELD_BYTES, LoggedWriter
from upwell._worker.replay import (
    appends,
    disks,
    escapes,
    logs,
    markers,
    outside,
    owned,
    pids,
    repeats,
)
from upwell._worker.replay.outside import Request
from upwell._worker.replay.pieces import Piece

_MAX_LINE_BYTES = 4096
_MARK = struct.Struct("<4Q")
"""An attribute of a file, which says how far a run of the worker's own appends has come: their input stream, the
handle's bytes before and after the last, and the file's size before that."""
_MAX_UNSENT_BYTES = 32 << 10
"""Of the entries of such a run, which wait for a sync."""


@with_exempted_methods
class Appender(LoggedWriter):
    def __init__(self, descriptor: int, path: str, flags: int, token: int, *, is_real: bool = True) -> None:
        self._output_snapshots_tried = self._unrecorded_bytes = 0
        self._run: AppendRun | None = None
        self._open_receipt: bytes | None = None
        """The last that has been synced. The node has the file open until it is given this again."""
        self._has_appended = False
        self._doubted_from: int | None = None
        """Appends that were given back may be in the file, from here on."""
        self._refused_writer: int | None = None
        """The node has given back an append of this input stream's, which makes its own from then on."""
        self._may_have_tail = False
        """An earlier attempt may have appended more than the log has."""
        self._marks: set[str] = set()
        super().__init__(descriptor, path, flags, token, is_real=is_real)

    def note_reopening(self, *, is_gone: bool) -> None:
        super().note_reopening(is_gone=is_gone)
        self._may_have_tail = not self.is_lost

    def _write_unrecorded(self, data: Any) -> int:
        if self._flags & os.O_APPEND and outside.is_stray():
            return self._note_appended(appends.append(self.descriptor, self._name, data))
        if self._defer_unrecorded(data):
            return len(data)
        return self._note_appended(self._append_unrecorded(data) or write(self.descriptor, data))

    def _write_recorded(self, data: Any) -> int:
        if not self._shows_pid:
            outside.compare_written(self._token, self._checksum)
        return self._write_once(data)

    def _defer_unrecorded(self, data: Any) -> bool:
        """For a task's thread that has no input log. Its own write would wait for a save."""
        run = self._run if owned.is_log(self._flags) else None
        if not (run and run.may_defer(len(data)) and run.defer(bytes(data), None)):
            return False
        self._is_estimated = True
        self._count_deferred(run)
        if self._needs_only_deferring():
            run.permit(False)
        return True

    def _needs_only_deferring(self) -> bool:
        """Whoever makes this false must revoke the runs' permits."""
        is_watched = pids.is_told_to_package or mapped_copies.has_any() or (process.actor and process.actor.background)
        return self.is_trace and owned.is_log(self._flags) and not (is_watched or self._may_have_tail)

    def _append_unrecorded(self, data: Any) -> int:
        """Has the node make one that could not be deferred. Returns 0 if it will not."""
        if not (owned.is_log(self._flags) and self.path and Recorder.may_append_unrecorded()):
            return 0
        had_appended, self._has_appended = self._has_appended, True
        disk = self._present_disk() if had_appended else ()
        if not disk or not (made := node_appends.hand_over_unrecorded(self.descriptor, self.path, data)):
            return 0
        self._begin_run(made)
        return made[1]

    def _begin_run(self, made: tuple[int, int, bytes]) -> None:
        position, count, self._receipt = made
        end = lseek(self.descriptor, position + count, os.SEEK_SET)
        self.end_run()
        if self.path:
            file = self._present_disk(), self.inode, owned.is_log(self._flags)
            self._run = node_appends.begin_run(self.descriptor, (self.path, self._name), self._writes, file, end)

    def end_run(self) -> None:
        run, self._run = self._run, None
        if run:
            run.end()
            self._count_deferred(run)

    def _count_deferred(self, run: AppendRun | None) -> None:
        logged_bytes, unrecorded_bytes, last = run.take_news() if run else (0, 0, None)
        self._unrecorded_bytes += unrecorded_bytes
        if last:
            self._written(logged_bytes, last[1], by=last[0])
            self._logged_bytes = self._total_bytes = self._total_bytes + logged_bytes

    def count_bytes(self) -> int:
        """Those that are not in `owned.appended` until it is closed."""
        self._count_deferred(self._run)
        return self._total_bytes + self._unrecorded_bytes

    def _write_once(self, data: Any) -> int:
        """By bytes and not by calls, since a replay's buffer may be flushed at other times. But a trace has no buffer,
        and its timings may have other lengths."""
        run = self._run if self._run and self._run.may_defer(len(data)) else None
        if run and self._is_in_run() and not (self._may_have_tail or escapes.would_bring_output_snapshots()):
            markers.note_lasting(self._writes, is_logged=False)
            if self._defer(run, data, None):
                return len(data)
        request, has_news = None, self.is_trace and Recorder.has_news_for_append()
        is_append = bool(self._flags & os.O_APPEND)
        is_line = is_append and not self._total_bytes and len(data) <= _MAX_LINE_BYTES and b"\n" not in bytes(data[:-1])
        is_own_entry, is_by_calls = False, self.is_trace and owned.is_log(self._flags)
        alone_at = self._write_count if self._unfinished_bytes == len(data) else None
        while not is_own_entry and self._logged_bytes <= self._total_bytes:
            request = self._next_write(data, is_line=is_line, may_be_deferred=bool(run))
            if not request.is_logged:
                break
            past: _Written = request.outcome()
            self.end_run()
            self._is_estimated, self._doubted_from = type(past) is tuple, None
            if self._is_estimated:
                past = self._written(past[0], self.tell() + past[0])._replace(disk=past[1], inode=past[2])  # type: ignore[arg-type]
            # Threads' writes overlap and end in any order, so their totals say nothing. Their bytes have been compared.
            if not (is_own_entry := is_by_calls or (past.size_bytes == len(data) and outside.has_raced())):
                # Another token is of a worker that had the file open from an earlier task.
                is_own = past.token == self._token and not self._is_estimated
                self._logged_bytes = past.total_bytes if is_own else self._logged_bytes + past.size_bytes
            self._last, self._may_have_tail = (_writer(), past), not self.is_lost
            self._is_redone = self._is_missing(past)
            if is_append and self.path and not disks.is_guarded:
                append_marks.unmark_logged(self.path, _writer(), past.position)
            if is_append and (not self._is_redone or owned.is_log(self._flags)):
                ahead_bytes = past.size_bytes if is_own_entry else self._logged_bytes - self._total_bytes
                lseek(self.descriptor, max(past.position - ahead_bytes, 0), os.SEEK_SET)
        if is_own_entry:
            count = self._write_again(data[: past.size_bytes] if past.is_short else data, past.size_bytes)
            self._logged_bytes = self._total_bytes = self._total_bytes + (count if self._is_redone else past.size_bytes)
            return count
        if (count := min(self._logged_bytes - self._total_bytes, len(data))) > 0:
            count = self._write_again(data[:count], count)
        else:
            assert request is not None
            if self.has_object and not request.was_begun and _are_turns_ahead():
                repeats.doubt()  # Threads share its buffer, so another's write may have had these bytes.
            self._go_live(may_create=True)
            if is_append and not self._is_in_run():
                ProtectedMaps.note_change(self._name)
            if run and run is self._run and owned.is_log(self._flags) and not (request.was_begun or self._is_doubted()):
                if outside.has_raced():
                    Recorder.doubt_new_change()
                if self._defer(run, data, self._name):
                    return len(data)
            Recorder.await_appends()
            self._is_estimated, self._replayed_line = False, b""
            if self._was_given_back_in_vain(request, data):
                count = len(data)
            elif self._is_in_run() and not request.was_begun and self._is_in_tail(data):
                request.end(self._written(count := len(data)))
            else:
                count = self._append_by_node(request, data) or self._write_by_itself(request, data, has_news=has_news)
                if is_line:
                    markers.note_line(self._name)
            self._written_at = time.monotonic()
            self._note_lines(data[:count], is_alone=alone_at == self._write_count)
            # Both counts rise with no call between, or another thread would take its own bytes for logged.
            self._logged_bytes = self._total_bytes + count
        self._total_bytes += count
        return count

    def _next_write(self, data: Any, *, is_line: bool, may_be_deferred: bool) -> Request:
        doubted_from, appends = None, bool(self._flags & os.O_APPEND)
        while True:
            request = Request(
                self._writes, self._name, changes=not is_line, appends=appends, may_be_deferred=may_be_deferred
            )
            if request.is_logged and type(doubt := request.outcome()) is list:
                self._doubted_from = None if disks.is_another(self.path or "", doubt[0]) else doubt[1]
                self._note_doubt(*doubt)
                continue
            if not request.is_handed_over():
                if doubted_from is not None and not request.was_begun:
                    request.was_begun, request.intent = True, doubted_from
                return request
            size_bytes, count, disk, inode = request.intent
            if not request.is_logged:
                end = node_appends.find(self.path, disk, size_bytes, bytes(data[:count])) + count
                request.settle(self._written(count, end)._replace(disk=disk, inode=inode))
            if isinstance(outcome := request.outcome(), _Written):
                return request
            doubted_from = size_bytes if outcome is node_appends.MAY_BE_MADE else None
            if doubted_from is not None:
                self._note_doubt(disk, doubted_from)

    def _note_doubt(self, disk: disks.Disk, position: int) -> None:
        if self.path and owned.is_log(self._flags):
            logs.note_doubt(self.path, disk, position)

    def _is_doubted(self) -> bool:
        """Whether an earlier attempt may have made the next append, though the log lacks that."""
        return self._doubted_from is not None or (self._may_have_tail and self._is_in_run())

    def _defer(self, run: AppendRun, data: Any, name: str | None) -> bool:
        """A step may have a marker by the file's `name`."""
        has_marker = outside.prepare_save(name, is_done=True, waits=False)
        if not run.defer(bytes(data), has_marker):
            self.end_run()
            return False
        self._is_estimated, self._replayed_line = True, b""
        self._count_deferred(run)
        if not has_marker and self._needs_only_deferring() and outside.takes_writes_as_they_are():
            run.permit(True)
        return True

    def _was_given_back_in_vain(self, request: Request, data: Any) -> bool:
        doubted_from, self._doubted_from = self._doubted_from, None
        if doubted_from is None or not self._was_appended(data, doubted_from):
            return False
        request.settle(self._written(len(data)))
        self._doubted_from = self.tell()
        record(self._writes, [self._present_disk(), self._doubted_from])
        return True

    def _append_by_node(self, request: Request, data: Any) -> int:
        """Returns 0 if the worker is to make it."""
        if request.was_begun or not self._flags & os.O_APPEND or not self.path or not (disk := self._present_disk()):
            return 0
        if self._refused_writer is not None and self._refused_writer == _writer():
            return 0
        # A reader's position would be only an estimate.
        syncs = not (self._is_in_run() or (self._has_appended and owned.is_log(self._flags)))
        self.end_run()
        self._has_appended = True
        intent = fstat(self.descriptor).st_size, len(data), disk, self.inode
        name = None if self._is_in_run() else self._name
        made = node_appends.hand_over(request, intent, self.descriptor, self.path, data, name, syncs=syncs)
        if not isinstance(made, tuple):
            self._refused_writer = _writer() if made is node_appends.NOT_MADE else None
            return 0
        position, count, _ = made
        self._begin_run(made)
        written = functools.partial(self._written, count, position + count, of=data)
        request.carry_out(self.sync, lambda _: written()) if syncs else request.settle(written())
        return count

    def _write_by_itself(self, request: Request, data: Any, *, has_news: bool) -> int:
        is_run = (
            self._is_in_run()
            and not request.was_begun
            and self._output_snapshots_tried == process.output_snapshots_tried
        )
        if not (is_run and self._mark(data, has_news=has_news)):
            # A process that went on from one would look for no mark.
            self._output_snapshots_tried = process.output_snapshots_tried
            return self._write_between_saves(request, data)

        def write_now() -> int:
            Recorder.raise_sync_error(self.descriptor)
            count = write(self.descriptor, data)
            # A replay could not tell where a torn one lies among others' lines.
            is_alone = self._last and self._last[1].position + count == self.tell()
            Recorder.note_unsynced(self.descriptor) if is_alone else disks.sync(self.descriptor)
            return count

        count = int(request.carry_out(write_now, functools.partial(self._written, of=data)))
        outside.prepare_save(None, is_done=True, waits=False)
        if Recorder.follow_own_append() > _MAX_UNSENT_BYTES or not Recorder.is_durable():
            outside.save(waits=False)
        return count

    def _find_position(self) -> None:
        line, self._replayed_line = self._replayed_line, b""
        if line:
            self._was_appended(line, max(self.tell() - len(line), 0))
        elif self._is_estimated and (made := Recorder.take_deferred_outcome(self.descriptor)):
            position, count, self._receipt = made
            lseek(self.descriptor, position + count, os.SEEK_SET)

    def sync(self) -> bool:
        """Returns whether the log had appends that it can now let go of."""
        self._find_position()
        self.end_run()
        receipt, self._receipt = self._receipt, None
        disks.sync(self.descriptor)
        if receipt:
            self._open_receipt = receipt
            Recorder.note_synced(receipt, False)
        return bool(receipt)

    def _forget(self) -> None:
        """Until the node has closed the file too, that could not be run, and has the node's mark."""
        super()._forget()
        receipt, self._open_receipt = self._open_receipt, None
        if receipt:
            for other in [it for it in list(handles.by_descriptor.values()) if it.inode == self.inode]:
                other.end_run()
            Recorder.note_synced(receipt, True)
            Recorder.await_node()

    def _note_lines(self, data: Any, *, is_alone: bool) -> None:
        """They end at its position, unless another thread or a fork has moved that."""
        if self.path and owned.is_log(self._flags) and (disk := self._present_disk()):
            position = max(self.tell() - len(data), 0)
            if is_alone and len(data) > MAX_HELD_BYTES:
                logs.note(self.path, self.inode, position, len(data))
            else:
                is_exact = is_alone and not self.is_trace
                logs.note_piece(self.path, Piece(0, disk, self.inode, position, bytes(data), is_exact))

    def _is_in_run(self, by: InputStream | None = None) -> bool:
        """A step's first append is not. It is synced at once, and so is the file's name."""
        return bool(self.is_trace and self._last and self._last[0] == _writer(by))

    def _is_in_tail(self, data: Any) -> bool:
        """Whether an earlier attempt made this append, which the log lacks. A power cut may spare only the mark."""
        assert self._last
        writer, last = self._last
        with contextlib.suppress(OSError, struct.error):
            if self._may_have_tail:
                whose, before, after, size_bytes = _MARK.unpack(os.getxattr(self.descriptor, _mark_name(last.token)))
                self._marks.add(_mark_name(last.token))
                start = size_bytes if last.total_bytes >= before else self.tell()
                if whose == writer and last.total_bytes < after and self._was_appended(data, start):
                    return True
        self._may_have_tail = False
        return False

    def _mark(self, data: Any, *, has_news: bool) -> bool:
        """Ahead of an append that waits for no save. The file itself then shows a replay how far its run had come."""
        if has_news:
            outside.save(is_done=False)
        if outside.may_have_frozen(self._written_at):
            return False
        assert self._last
        writer, last = self._last
        mark = _MARK.pack(writer, last.total_bytes, last.total_bytes + len(data), fstat(self.descriptor).st_size)
        try:
            os.setxattr(self.descriptor, _mark_name(last.token), mark)
        except OSError:  # Its file system has no attributes, or no more room for them.
            return False
        self._marks.add(_mark_name(last.token))
        return True

    def _unmark(self) -> None:
        if self._marks and Recorder.is_recording():
            outside.touch()
            outside.save(is_done=False)
            for name in self._marks:
                with contextlib.suppress(OSError):
                    os.removexattr(self.descriptor, name)

    def _write_between_saves(self, request: Request, data: Any) -> int:
        def write_now() -> int:
            if is_append:
                count = append_marks.write(self.descriptor, writer, request.intent, data)
            else:
                count = write(self.descriptor, data)
            disks.sync(self.descriptor)
            return count

        is_append, writer, size_bytes = bool(self._flags & os.O_APPEND), _writer(), fstat(self.descriptor).st_size
        is_done = request.was_begun and self._was_appended(data, request.intent)
        if is_append and not request.was_begun:
            append_marks.mark(self.descriptor, writer, append_marks.Stage.WAITING, size_bytes, size_bytes)
        if request.begin(size_bytes):
            is_done = self._was_appended(data, request.intent)
        try:
            written = functools.partial(self._written, of=data)
            return int(request.carry_out(lambda: len(data) if is_done else write_now(), written))
        finally:
            if is_append:
                append_marks.unmark(self.descriptor, writer)

    def _written(self, count: int, end: int | None = None, *, by: InputStream | None = None, of: Any = b"") -> _Written:
        """A run goes on under the name that it has in the log, though another attempt opened the file anew."""
        last = self._last if self._is_in_run(by) else None
        token, total_bytes = last[1][:2] if last else (self._token, self._total_bytes)
        place = end or self.tell(), self._present_disk(), self.inode
        written = _Written(token, total_bytes + count, count, *place, count < len(of))
        self._last = _writer(by), written
        return written

    def _was_appended(self, data: Any, size_bytes: int) -> bool:
        """For an attempt that died in the very act, when the file had this size."""
        if self._flags & os.O_APPEND:
            with contextlib.suppress(OSError):
                start = append_marks.find(self.descriptor, _writer(), size_bytes, bytes(data))
                if start is not None:
                    lseek(self.descriptor, start + len(data), os.SEEK_SET)
                    return True
        return False


def _mark_name(token: int) -> str:
    return f"user.upwell.{token:x}"


def _writer(by: InputStream | None = None) -> int:
    return _writer_of((input_stream := by or Recorder.input_stream()) and (input_stream.step, input_stream.id))


_writer_of = functools.lru_cache(64)(site_of)


def _are_turns_ahead() -> bool:
    """Whether an actor's threads are being replayed, and the first attempt had gone on from here."""
    background = process.actor and process.actor.background
    return bool(background and (background.turns.script.turns or (thread.run and thread.run.finished)))
