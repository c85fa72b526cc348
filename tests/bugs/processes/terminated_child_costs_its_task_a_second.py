# Bug S7729: fixed.
"""No fault. Each task ends its own helper by `terminate()`, and waits for it. Its result is held for a second, as if
the machine were shutting down. Right: no delay, since it sent the signal itself. The control uses `kill()`.
"""

from harness import *


@ray.remote
def work(is_gentle):
    helper = subprocess.Popen(["sleep", "9"])
    helper.terminate() if is_gentle else helper.kill()
    helper.wait()


def main():
    start(1, 1)
    times = []
    for _ in range(7):
        began = time.monotonic()
        get(work.remote(not CONTROL))
        times.append(round(time.monotonic() - began, 2))
    print(times)
    return sorted(times)[3] > 0.8


run(main)
