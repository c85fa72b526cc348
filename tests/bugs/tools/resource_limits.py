"""Other programs, and limits on memory and disk."""

from harness import *

import contextlib
import textwrap
from pathlib import Path

os.environ["HOME"] = f"{DIR}/home"  # where keys go


def answer(refs, seconds=40):
    """The value, or else the name of the error."""
    try:
        return ray.get(refs, timeout=seconds)
    except ray.exceptions.RayError as error:
        return type(error).__name__


def differs(got, expected):
    print(f"got {got}, expected {expected}")
    return got != expected


def wait_until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.2)
    return result


def program(text, *args):
    """The command that runs this as a script."""
    path = Path(tempfile.mkdtemp(dir=DIR), "script.py")
    path.write_text(textwrap.dedent(text))
    return [sys.executable, str(path), *map(str, args)]


@contextlib.contextmanager
def memory_limit(megabytes):
    """Puts this process, and all that it then starts, in a new cgroup below its own, as a container would."""
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in groups:
        outer, limit = Path(f"/sys/fs/cgroup/memory{groups['memory']}"), "memory.limit_in_bytes"
    else:
        outer, limit = Path(f"/sys/fs/cgroup{groups['']}"), "memory.max"
    inner = outer / os.path.basename(DIR)
    inner.mkdir()
    try:
        (inner / limit).write_text(str(megabytes << 20))
        (inner / "cgroup.procs").write_text(str(os.getpid()))
        yield
    finally:
        (outer / "cgroup.procs").write_text(str(os.getpid()))
        ray.shutdown()
        while members := (inner / "cgroup.procs").read_text().split():
            for pid in members:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            time.sleep(0.1)
        inner.rmdir()


@contextlib.contextmanager
def small_disk(megabytes):
    """The nodes' folders share one of this size."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "disk", DIR], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", DIR], check=True)
