"""How a job's machines find their cluster: a file with its address, in the home folder that they share.

The file also says that the script is still running. Its writer removes it at the end. Silence means nothing, since
the job may only be suspended.
"""

from __future__ import annotations

import contextlib
import os
from pathlib import Path


class Notice:
    OVER = "over"
    """In place of an address: the first machine will start no cluster."""

    def __init__(self, path: Path) -> None:
        self.path = path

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
            self.path.open().close()  # Opening it makes NFS ask its server.
        except FileNotFoundError:
            return not self.path.parent.exists()  # The home folder may only be unmounted.
        except OSError:
            pass
        return True
