"""Limits on a machine's memory and disk, by cgroup v1."""

import contextlib
import itertools
import os
import secrets
import signal
import time
from collections.abc import Iterator
from pathlib import Path

_RUN = secrets.token_hex(4)
_numbers = itertools.count()


def has(controller: str) -> bool:
    return Path("/sys/fs/cgroup", controller).is_dir()


@contextlib.contextmanager
def cgroup(controller: str) -> Iterator[Path]:
    """A new one, below this process's own, whose limits therefore still hold. Its members end with it."""
    own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    path = Path("/sys/fs/cgroup", controller, own[controller].lstrip("/"), f"upwell-{_RUN}-{next(_numbers)}")
    path.mkdir()
    try:
        yield path
    finally:
        while path.exists():
            with contextlib.suppress(OSError):  # A member has ended by itself, or has yet to.
                for member in (path / "cgroup.procs").read_text().split():
                    os.kill(int(member), signal.SIGKILL)
                path.rmdir()
            time.sleep(0.02)


def inside(cgroups: list[Path], command: list[str]) -> list[str]:
    entries = "".join(f"echo $$ > {path}/cgroup.procs && " for path in cgroups)
    return ["sh", "-c", entries + 'exec "$@"', "sh", *command]
