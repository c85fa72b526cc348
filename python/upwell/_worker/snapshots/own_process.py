"""psutil knows a process by its PID and the time when that began. One that stood for this process goes on doing so."""

from __future__ import annotations

import gc
import os
import sys
from typing import Any


class OwnProcess:
    def before_snapshot(self) -> list[int]:
        self._pid = os.getpid()
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        kind: Any = getattr(sys.modules.get("psutil"), "Process", None)
        for kept in gc.get_referrers(kind) if is_restored and isinstance(kind, type) else ():
            if type(kept) is kind and vars(kept).get("_pid") == self._pid:
                vars(kept).update(vars(kind()), _hash=vars(kept).get("_hash"))  # It may be a key.
