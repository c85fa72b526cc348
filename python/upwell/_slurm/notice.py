"""How a job's machines find their cluster: a file with its address, in the home folder that they share.

The file also says that the script is still running. Its writer renews it, and removes it at the end.
"""

from __future__ import annotations

import contextlib
import os
import time
from pathlib import Path

_RENEWAL_S = 10
# Well over the minute for which NFS may show a file as it was.
_ABANDONED_AFTER_S = 300


class Notice:
    def __init__(self, path: Path) -> None:
        self.path = path
        # When it last changed, by this machine's clock: the others' may differ.
        self._changed_at = time.monotonic()
        self._stamp_ns = 0

    @classmethod
    def of_this_step(cls, home: Path) -> Notice:
        # A job that is requeued keeps its ID, and may have been killed before it could clear up.
        parts = "SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID"
        return cls(home / "slurm" / "-".join(os.environ.get(part, "0") for part in parts))

    @classmethod
    def latest_of(cls, home: Path, job: int) -> Notice | None:
        paths = (home / "slurm").glob(f"{job}-*")
        latest = max(paths, key=lambda path: [int(part) for part in path.name.split("-")], default=None)
        return cls(latest) if latest else None

    def post(self, address: str) -> None:
        self.path.parent.mkdir(parents=True, exist_ok=True)
        draft = self.path.with_name(f"draft-{self.path.name}")
        draft.write_text(address)
        draft.replace(self.path)

    def renew(self) -> None:
        if time.monotonic() - self._changed_at > _RENEWAL_S:
            self._changed_at = time.monotonic()
            with contextlib.suppress(OSError):  # A file server's hiccup should not end the run.
                os.utime(self.path)

    def withdraw(self) -> None:
        self.path.unlink(missing_ok=True)

    def address(self) -> str | None:
        with contextlib.suppress(OSError):
            # Listing the folder makes NFS forget that the file was missing.
            if self.path.name in os.listdir(self.path.parent):
                return self.path.read_text()
        return None

    def stands(self) -> bool:
        try:
            with self.path.open() as file:  # Opening it makes NFS ask its server.
                stamp_ns = os.fstat(file.fileno()).st_mtime_ns
        except FileNotFoundError:
            return False
        except OSError:
            stamp_ns = self._stamp_ns
        if stamp_ns != self._stamp_ns:
            self._stamp_ns, self._changed_at = stamp_ns, time.monotonic()
        return time.monotonic() - self._changed_at < _ABANDONED_AFTER_S
