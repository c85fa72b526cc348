"""TensorBoard's and tensorboardX's writers write in the thread that logs, as to any file of the user's.

Their own threads would race with that, and so every output would need an output snapshot. A remote file keeps its
thread.
"""

from __future__ import annotations

import io
import os
import queue
import sys
import types
from typing import Any

from upwell._core.recording import replayed_aside, site_of
from upwell._native import Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported

_HAS_NO_THREAD = site_of("its event file has no thread")
_FILE_NUMBER = site_of("the number of an event file")


def install() -> None:
    when_imported("tensorboard.summary.writer.event_file_writer", _adapt_tensorboard)
    when_imported("tensorboardX.event_file_writer", _adapt_tensorboard_x)


def _needs_no_thread() -> bool:
    """A log of 0.2.0 lacks this flag, and has none of the thread's writes."""
    return Recorder.is_recording() and Recorder.decide(_HAS_NO_THREAD, not Recorder.is_replaying())


class _Writer:
    """Stands for TensorBoard's `_AsyncWriter`. Each record is one write, so that no reader or thread splits it."""

    def __init__(self, file: io.FileIO, framing: type) -> None:
        self._file, self._framing = file, framing

    def write(self, event: bytes) -> None:
        if self._file.closed:
            raise OSError("Writer is closed")
        self._framing(record := io.BytesIO()).write(event)
        rest = record.getbuffer()
        while rest:
            rest = rest[self._file.write(rest) :]

    def flush(self) -> None:
        pass

    def close(self) -> None:
        self._file.close()


def _adapt_tensorboard(module: Any) -> None:
    class AsyncWriter(module._AsyncWriter):  # type: ignore[misc]
        __module__, __qualname__ = module.__name__, "_AsyncWriter"

        def __new__(cls, records: Any = None, *_limits: Any, **_options: Any) -> Any:
            path = getattr(getattr(records, "_writer", None), "filename", None)  # TensorFlow's own files have none.
            if not isinstance(path, bytes) or b"://" in path or not _needs_no_thread():
                return super().__new__(cls)
            return _Writer(sites.call_from(sys._getframe(1), open, os.fsdecode(path), "wb", 0), type(records))

    class Counter:
        """It ends each file's name, and earlier tasks of this worker have raised it."""

        def get(self) -> int:
            return replayed_aside(_FILE_NUMBER, real_counter.get())  # type: ignore[no-any-return]

    real_counter = module._global_uid
    module._AsyncWriter, module._global_uid = AsyncWriter, Counter()


class _Events(queue.Queue[Any]):
    """Stands for tensorboardX's queue, and for its thread too once it has a `writer`."""

    writer: Any = None

    def put(self, item: Any, *limits: Any, **options: Any) -> None:
        if self.writer is None:
            return super().put(item, *limits, **options)
        with self.writer._lock:
            self.writer._py_recordio_writer.write(item.SerializeToString())
            self.writer._py_recordio_writer._writer.flush()

    def start(self) -> None:
        pass

    stop = close = start


def _adapt_tensorboard_x(module: Any) -> None:
    real_queue, real_thread = module.multiprocessing.Queue, module._EventLoggerThread

    def new_queue(size: int) -> Any:
        return _Events(size) if _needs_no_thread() else real_queue(size)

    def new_thread(events: Any, writer: Any, flush_s: float) -> Any:
        if isinstance(events, _Events) and isinstance(writer._py_recordio_writer._writer, io.BufferedWriter):
            events.writer = writer
            return events
        return real_thread(events, writer, flush_s)

    module.multiprocessing, module._EventLoggerThread = types.SimpleNamespace(Queue=new_queue), new_thread
