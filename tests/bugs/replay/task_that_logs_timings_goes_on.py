# Bug R1403: fixed.
"""A task logs timings that it keeps out of the log, and its worker is killed. Right: it ends, with each line once."""

from harness import *


@ray.remote
def work(path, pid):
    pid.write_text(str(os.getpid()))
    for step in range(40):
        with ray.unrecorded(saves=False):
            now = time.perf_counter()
        with open(path, "a") as log:
            log.write(f"{step} {now:020.6f}\n")
        time.sleep(0.02)


def main():
    start()
    path, pid = Path(new_scratch(), "log"), Path(new_scratch(), "pid")
    ref = work.remote(path, pid)
    until(lambda: path.exists() and len(path.read_text().splitlines()) >= 15)
    if not CONTROL:
        os.kill(int(pid.read_text()), signal.SIGKILL)
    get(ref)
    return differs([int(line.split()[0]) for line in path.read_text().splitlines()], list(range(40)))


run(main)
