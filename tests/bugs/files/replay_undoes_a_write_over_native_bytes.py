# Bug F7408: fixed.
"""LOST, in silence, from one killed worker. A task lays out a file with `ndarray.tofile`, or through a duplicate,
and then writes over part of that with `file.write`. The replay makes the first write again and leaves out the
second. The task returns, and its file lacks what Python wrote. Right: the file of a run with no fault. The control
kills nothing.
"""

from pathlib import Path

from harness import *

WORK = Path(new_scratch())


@ray.remote(num_cpus=0)
def report():
    pass


def pause(path):
    """After a call, so that the replay has a history."""
    ray.get(report.remote())
    with ray.unrecorded(saves=False):
        Path(f"{path}.at").write_text(str(os.getpid()))
        while not os.path.exists(f"{path}.go"):
            time.sleep(0.02)


def kill_at(path):
    pid = int(until(lambda: os.path.exists(f"{path}.at") and Path(f"{path}.at").read_text()))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    Path(f"{path}.go").touch()


def by_numpy(path):
    with open(path, "wb") as file:
        np.full(6, ord("."), "u1").tofile(file)
        file.seek(2)
        file.write(b"XX")
        file.flush()
        pause(path)


def by_duplicate(path):
    with open(path, "wb", buffering=0) as file:
        os.write(other := os.dup(file.fileno()), b"......")
        file.seek(2)
        file.write(b"XX")
        pause(path)
        os.close(other)


def outcome(task):
    ref = ray.remote(task).remote(path := WORK / task.__name__)
    kill_at(path)
    try:
        get(ref)
        return path.read_bytes()
    except (OSError, ray.exceptions.RayError) as error:
        return type(error).__name__


def main():
    start()
    return differs([outcome(it) for it in (by_numpy, by_duplicate)], [b"..XX.."] * 2)


run(main)
