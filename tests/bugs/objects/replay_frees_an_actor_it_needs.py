# Bug C50: fixed.
"""A task has a child make an actor, and dies before it has read the handle. Its replay calls the child again, and the
node is slow to answer. Having no ref yet, it said that it had dropped that one. It should find the actor alive."""

import harness
from tools.crashes import *


@ray.remote(num_cpus=1)
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


@ray.remote(num_cpus=0)
def make():
    get((counter := Counter.remote()).add.remote())
    return counter


def pass_gate(name):
    with ray.unrecorded():
        open(f"{DIR}/{name}.reached", "w").close()
        wait_for(lambda: os.path.exists(f"{DIR}/{name}"))


@ray.remote(num_cpus=0)
def user():
    pass_gate("first")
    ray.wait([counter := make.remote()])
    pass_gate("second")
    return get(get(counter).add.remote())


def main():
    start()
    Path(DIR, "first").touch()
    result = user.remote()
    wait_for(Path(DIR, "second.reached").exists)
    if not CONTROL:
        for name in "first", "first.reached", "second.reached":
            Path(DIR, name).unlink()
        crash_worker_of("user")
        wait_for(Path(DIR, "first.reached").exists)
        (node,) = (it for it in workers("user")[0].parents() if it.pid in harness._pids.values())
        node.suspend()
        Path(DIR, "first").touch()
        time.sleep(0.8)  # The worker speaks of what it has dropped 0.1 and 0.6 s after it has begun.
        node.resume()
        wait_for(Path(DIR, "second.reached").exists)
    Path(DIR, "second").touch()
    return differs(outcome(result), 2)


run(main)
