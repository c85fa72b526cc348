"""Decides, as each call of a plain actor ends, whether to leave it to a replay or to checkpoint with its reply."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._core.process import attached, thread
from upwell._core.recording import site_of
from upwell._native import Recorder
from upwell._worker.effects.files import handles
from upwell._worker.effects.network import sockets
from upwell._worker.replay import outside
from upwell._worker.replay.native_reads import NativeReads

if TYPE_CHECKING:
    from upwell._native import Outgoing, Run

_SMALL_INPUT_LOG_BYTES = 16 << 10
_UNRECORDED = site_of("unrecorded read")


class CallInputs:
    def __init__(self, class_name: str, save: Callable[[], Outgoing | None]) -> None:
        self.is_saveable = True
        """After a checkpoint has failed, none is tried here until one that the node asks for has succeeded."""
        self._class_name = class_name
        self._save = save
        self.native_reads = NativeReads()
        self.state_bytes = 0

    def note_checkpoint(self, checkpoint: Any) -> None:
        _, pieces, buffers, _ = checkpoint
        self.state_bytes = sum(memoryview(part).nbytes for part in (*pieces, *buffers))

    def note_size(self, least_bytes: int) -> None:
        self.state_bytes = max(self.state_bytes, least_bytes)

    def end_call(self, run: Run, is_saved_anyway: bool) -> Outgoing | None:
        """Call it if `Recorder.is_worth_a_look()`."""
        sockets.end_call()
        handles.end_call()
        native_bytes = 0 if self.native_reads.counters is None else self.native_reads.take_bytes()
        usage = Recorder.usage()
        read_bytes, is_unrecorded = outside.take_reads()
        is_unrecorded |= native_bytes > read_bytes and Recorder.is_recording()
        if not usage and not is_unrecorded:
            return None
        if run.finished:
            self._warn_of_trust(run, has_gap=bool(usage and usage[1]))
            return None
        has_differed = Recorder.take_difference()
        if is_saved_anyway:
            return None
        input_log_bytes, has_gap = usage or (0, False)
        is_cheaper = input_log_bytes > max(_SMALL_INPUT_LOG_BYTES, self.state_bytes)
        is_due = self.is_saveable and (is_cheaper or has_gap or is_unrecorded or has_differed)
        checkpoint = self._save() if is_due else None
        if checkpoint is None and is_unrecorded:
            Recorder.record(_UNRECORDED, b"")
        return checkpoint

    def cure_for_replays(self) -> str:
        if not self.state_bytes:  # The end of its constructor was a chance to have one.
            return "It has never been checkpointed: give it __upwell_save__ and __upwell_restore__ methods."
        return 'To avoid such replays, give it checkpoint="every_call", unless you were told that it cannot have one.'

    def _warn_of_trust(self, run: Run, has_gap: bool) -> None:
        if has_gap or Recorder.recall(_UNRECORDED) is not None:
            warning = (
                f"The actor {self._class_name} was recovered by running {thread.label} again, which reads what cannot "
                "be recorded: a file by way of C, a socket, or a clock many millions of times. Its replies and calls "
                f"are compared, but its state may differ if the source has changed. {self.cure_for_replays()}"
            )
            attached().session.warn_once(run.driver, f"inputs:{self._class_name}", warning)
