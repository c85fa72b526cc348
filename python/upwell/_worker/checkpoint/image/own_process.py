"""What stood for this process by its PID goes on doing so once it is restored."""

from __future__ import annotations

import contextlib
import gc
import os
import sys
from typing import Any

from upwell._native import Nondeterminism


class OwnProcess:
    def before_snapshot(self) -> list[int]:
        self._pid = os.getpid()
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            self._tell_psutil()

    def _tell_psutil(self) -> None:
        """It knows a process by its PID and the time when that began."""
        kind: Any = getattr(sys.modules.get("psutil"), "Process", None)
        for kept in gc.get_referrers(kind) if isinstance(kind, type) else ():
            known = vars(kept).get("_pid", 0) if type(kept) is kind else 0
            if (
                present := os.getpid() if known == self._pid else Nondeterminism.present_child(known)
            ) != known or known == self._pid:
                with contextlib.suppress(sys.modules["psutil"].Error):  # A child may have ended since.
                    vars(kept).update(vars(kind(present)), _hash=vars(kept).get("_hash"))  # It may be a key.
