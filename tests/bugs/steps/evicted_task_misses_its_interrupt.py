# Bug C1415: fixed.
"""A task holds a licence while it waits for its child. It is evicted, and then cancelled. It got its child's error and
no KeyboardInterrupt, so it kept the licence."""

from tools.moves import *


@ray.remote(num_cpus=0)
class Licences:
    taken = 0

    def change(self, by):
        self.taken += by
        return self.taken


@ray.remote
def trial(licences):
    ray.get(licences.change.remote(1))
    try:
        ray.get(ray.remote(num_cpus=0)(lambda: time.sleep(100)).remote())
    except KeyboardInterrupt:
        licences.change.remote(-1)
        raise


def main():
    if not CONTROL:
        os.environ["UPWELL_BLOCKED_TASKS"] = "0"
    machines()
    get((licences := Licences.remote()).change.remote(0))
    # Only a worker's first task is evicted, so each has an environment of its own.
    refs = [
        trial.options(runtime_env={"env_vars": {"TRIAL": str(n)}}).remote(licences)
        for n in range(6)
        if not time.sleep(0.5)
    ]
    until(lambda: get(licences.change.remote(0)) == len(refs))  # An interrupt ahead of its `try` would keep one.
    time.sleep(15)
    for ref in refs:
        ray.cancel(ref)
        ending = outcome(ref)
    time.sleep(3)
    print(f"it ended with {ending!r}. Licences taken:", taken := get(licences.change.remote(0)))
    return taken != 0


run(main)
