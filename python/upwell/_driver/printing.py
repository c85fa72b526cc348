"""Shows a driver what its workers print, with repeats folded."""

from __future__ import annotations

import collections
import contextlib
import re
import sys
import threading
import time
from collections.abc import Callable

from upwell._core import unread
from upwell._core.switches import is_on
from upwell._driver import ray_bars
from upwell._driver.bars import Bars
from upwell._native import write_past_driver_gate

_WINDOW_S = 5.0
_REPEATS_SHOWN = 5
"""How often one line is shown in a window. The rest are counted, and the count is shown at its end."""
_WARNING_CALM_S = 60.0
_NODE_ID = re.compile(r"\b[0-9a-f]{8}\b")

listeners: dict[str, Callable[[str], None]] = {
    unread.RAISED: unread.errors.handle_raised,
    unread.READ: unread.errors.handle_read,
}
"""Who hears of workers' events, by topic."""


class Printer:
    def __init__(self, shows_output: bool) -> None:
        self._shows_output = shows_output
        self._folds = is_on("UPWELL_FOLD_PRINTS", default=True) and is_on("RAY_DEDUP_LOGS", default=True)
        self._lock = threading.Lock()
        self._bars = Bars()
        self._seen: collections.Counter[tuple[str, str]] = collections.Counter()
        self._warnings: dict[str, tuple[int, float]] = {}
        """By their words without the nodes' IDs: how many have come, and when the last did."""
        self._window: threading.Timer | None = None

    def show(self, stream: str, source: str, text: str) -> None:
        if stream == "warning":
            self._warn(text)
        elif stream == "event":
            if listener := listeners.get(source):
                listener(text)
        elif self._shows_output:
            text = ray_bars.draw(text)
            with self._lock, contextlib.suppress(AttributeError, OSError, ValueError):  # The script may have no stream.
                lines = self._bars.sift(source, text, sys.stderr)
                if lines := [line for line in lines if self._admits(stream, line)]:
                    self._bars.erase()
                    _write(stream, f"({source}) ", lines)
                self._bars.draw(sys.stderr)

    def _warn(self, text: str) -> None:
        """Each of thousands of nodes may have the same to say of itself."""
        shape, now_s = _NODE_ID.sub("", text), time.monotonic()
        with self._lock:
            self._warnings = {it: seen for it, seen in self._warnings.items() if now_s - seen[1] < _WARNING_CALM_S}
            count = self._warnings.get(shape, (0, 0))[0] + 1
            self._warnings[shape] = count, now_s
        if count <= _REPEATS_SHOWN or shape == text or not self._folds:
            _write("warning", "upwell: warning: ", text.splitlines())
        elif count.bit_count() == 1:
            _write("warning", f"upwell: warning ({count} like this so far): ", text.splitlines())

    def _admits(self, stream: str, line: str) -> bool:
        if not self._folds or not line.strip():
            return True
        if self._window is None:
            self._window = threading.Timer(_WINDOW_S, self.end_window)
            self._window.daemon = True
            with contextlib.suppress(RuntimeError):  # The interpreter is exiting, and that ends the window.
                self._window.start()
        self._seen[stream, line] += 1
        return self._seen[stream, line] <= _REPEATS_SHOWN

    def close(self) -> None:
        with contextlib.suppress(OSError, ValueError):
            self._bars.erase()
        self.end_window()
        unread.errors.report_all()

    def end_window(self) -> None:
        with self._lock:
            for (stream, line), count in self._seen.items():
                if count > _REPEATS_SHOWN:
                    _write(stream, f"({count - _REPEATS_SHOWN} more times) ", [line])
            self._seen.clear()
            if self._window:
                self._window.cancel()
            self._window = None


def _write(stream: str, prefix: str, lines: list[str]) -> None:
    output = sys.stdout if stream == "stdout" else sys.stderr
    text, encoding = "".join(f"{prefix}{line}\n" for line in lines), getattr(output, "encoding", None) or "utf-8"
    with contextlib.suppress(AttributeError, OSError, ValueError):  # The script may have none, or have closed it.
        data, is_standard = text.encode(encoding, "backslashreplace"), output in (sys.__stdout__, sys.__stderr__)
        # A warning may say why the gate is shut. The stream's buffer may have the script's own words, which must wait.
        if not (is_standard and write_past_driver_gate(output.fileno(), data)):
            output.write(data.decode(encoding))
            output.flush()
