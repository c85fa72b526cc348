"""What a lower layer needs of a higher one, which it may not import. Each is set as its own module is imported."""

from collections.abc import Callable
from typing import Any

init_at_first_use: Callable[[], None]
"""From `_driver/connection.py`."""
remote: Callable[..., Any]
"""From `_decorator.py`."""
survey_class: Callable[..., Any]
"""`class_marks.survey`. From `code.py`."""
keep_file: Callable[[bytes], object]
"""What to record in place of a file's bytes. From `_worker/replay/outside.py`, which whoever records has imported."""
fetch_file: Callable[[Any], bytes | None]
"""The bytes again, if they were kept. From the same."""
apart: Callable[[Callable[[], Any]], Any]
"""Asks by a thread whose requests enter no history. From `_worker/replay/contents.py`."""
note_escape: Callable[[str], None] = lambda _cause: None  # noqa: E731
"""From `_worker/replay/escapes.py`. A driver has none."""
