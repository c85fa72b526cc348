# Bug F7412: open.
# Symptom: "got [b'one ', b'one ']"
"""LOST, in silence, from one killed worker. A task opens a file with `O_TMPFILE`, gives it a name by `os.link`, and
goes on writing. Another opens its own `TemporaryFile` again by /proc/self/fd, as one does for a library that wants a
path. After the recovery the later writes reach no file. Right: all of the bytes. The control kills nothing.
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


def linked(path):
    file = os.open(WORK, os.O_TMPFILE | os.O_WRONLY, 0o600)
    os.write(file, b"one ")
    os.link(f"/proc/self/fd/{file}", path, src_dir_fd=file, follow_symlinks=True)
    pause(path)
    os.write(file, b"two")
    os.close(file)


def opened_again(path):
    with tempfile.TemporaryFile(dir=WORK) as spool:
        with open(f"/proc/self/fd/{spool.fileno()}", "wb", buffering=0) as file:
            file.write(b"one ")
            pause(path)
            file.write(b"two")
        path.write_bytes(spool.read())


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
    return differs([outcome(it) for it in (linked, opened_again)], [b"one two"] * 2)


run(main)
