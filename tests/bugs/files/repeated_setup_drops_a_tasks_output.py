# Bug F7407: fixed.
"""LOST, from one killed worker. A task begins with a step that is safe to repeat, inside `unrecorded` as files.md
advises for `rm -r`: it clears its output, or fetches an input. Then it opens the file. The replay repeats that step,
so the file of the first attempt has gone, or is empty. Its writes are dropped with a warning, or become zeros with
none, and a reader of the same bytes raises. Right: the files of a run with no fault. The control kills nothing.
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


def write(path, mode, command):
    with ray.unrecorded():
        subprocess.run(f"{command} {path}", shell=True, check=True)
    with open(path, mode) as file:
        file.write("one ")
        file.flush()
        pause(path)
        file.write("two")


def removed(path):
    write(path, "w", "rm -f")


def emptied(path):
    write(path, "w", "truncate -s 0")


def fetched(path):
    with ray.unrecorded():
        Path(f"{path}.part").write_bytes(b"one two" * 500_000)
        os.replace(f"{path}.part", f"{path}.input")
    with open(f"{path}.input", "rb") as file:
        pause(path)
        path.write_bytes(file.read(7))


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
    return differs([outcome(it) for it in (removed, emptied, fetched)], [b"one two"] * 3)


run(main)
