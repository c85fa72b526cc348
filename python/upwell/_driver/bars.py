"""Draws the progress bars that workers print, such as tqdm's. Each is a line that begins with a carriage return."""

from __future__ import annotations

import re
import shutil
import time
from typing import TextIO

_MAX_BARS = 8
_STALE_S = 30.0
"""A bar that has not moved for so long gives up its place. Its worker may have died."""
_LOG_GAP_S = 5.0
"""Anywhere but in a terminal, a bar is shown as a line this often, and when it ends."""
_CURSOR_UP = re.compile(r"\x1b\[\d*A")
_ERASE_LINE, _ERASE_BELOW = "\x1b[K", "\x1b[J"


class Bars:
    """In a terminal they are kept below all else, with the cursor at their start."""

    def __init__(self) -> None:
        self._bars: dict[str, tuple[str, float]] = {}
        """By source: the text, and when it was last shown."""
        self._drawn_on: TextIO | None = None

    def sift(self, source: str, text: str, output: TextIO) -> list[str]:
        """Takes the bars out of what a worker has printed, and returns the lines that are to stay."""
        if "\r" not in text and source not in self._bars:
            return text.splitlines()
        *whole, rest = _CURSOR_UP.sub("", text).replace("\r\n", "\n").split("\n")
        lines = []
        for line in whole:
            line = _last_drawn(line)
            if line or source not in self._bars:
                lines.append(line)
            else:  # The newline that ends a bar.
                lines.append(self._bars.pop(source)[0])
        if "\r" not in rest:
            return [*lines, rest] if rest else lines
        now_s, bar = time.monotonic(), _last_drawn(rest)
        _, shown_at_s = self._bars.get(source, ("", -_LOG_GAP_S))
        if not bar:
            self._bars.pop(source, None)
        elif output.isatty():
            self._bars[source] = bar, now_s
        elif now_s - shown_at_s < _LOG_GAP_S:
            self._bars[source] = bar, shown_at_s
        else:
            self._bars[source] = bar, now_s
            lines.append(bar)
        return lines

    def erase(self) -> None:
        if output := self._drawn_on:
            self._drawn_on = None
            output.write(_ERASE_BELOW)
            output.flush()

    def draw(self, output: TextIO) -> None:
        if not self._bars or not output.isatty():
            return
        width, now_s = shutil.get_terminal_size().columns, time.monotonic()
        moving = [(source, bar) for source, (bar, at_s) in self._bars.items() if now_s - at_s < _STALE_S]
        if rows := [f"({source}) {bar}"[: width - 1] + _ERASE_LINE for source, bar in moving[:_MAX_BARS]]:
            output.write("\n".join(rows) + "\r" + "\x1b[A" * (len(rows) - 1))
            output.flush()
            self._drawn_on = output


def _last_drawn(line: str) -> str:
    """A bar is erased by spaces."""
    return next((part for part in reversed(line.split("\r")) if part), "").rstrip()
