# Bug R4300: fixed.
"""A task names new files by values that it reads under `unrecorded`, and is killed as one appears. Right: the files
are just those that it returns."""

from harness import *


@ray.remote
def work(folder, pid):
    pid.write_text(str(os.getpid()))
    values = []
    for _ in range(30):
        with ray.unrecorded():
            values.append(os.urandom(4).hex())
        (folder / values[-1]).write_text("x")
        time.sleep(0.02)
    return values


def strays():
    folder, pid = Path(new_scratch()), Path(new_scratch(), "pid")
    ref = work.remote(folder, pid)
    while len(os.listdir(folder)) < 10:
        pass
    if not CONTROL:
        os.kill(int(pid.read_text()), signal.SIGKILL)
    return len(set(get(ref)) ^ set(os.listdir(folder)))


def main():
    start()
    return differs([strays() for _ in range(5)], [0] * 5)


run(main)
