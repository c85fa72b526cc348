# Bug C5: open.
# Symptom: "got a process each, expected"
"""Tasks that must not be run twice wait for each other in a chain. Each keeps its process, however few its node is to
have, so a chain of some thousands would exhaust the machine."""

from tools.outcomes import *

BOUND, DEPTH = 4, 60


@ray.remote(max_retries=3 if CONTROL else 0)
def descend(depth, driver):
    if depth:
        return ray.get(descend.remote(depth - 1, driver))
    deadline = time.monotonic() + 3
    while len(psutil.Process(driver).children(recursive=True)) > DEPTH / 2 and time.monotonic() < deadline:
        time.sleep(0.1)
    return "few" if time.monotonic() < deadline else "a process each"


def main():
    os.environ["UPWELL_BLOCKED_TASKS"] = str(BOUND)
    ray.init(num_cpus=2)
    return differs(get(descend.remote(DEPTH, os.getpid())), "few")


run(main)
