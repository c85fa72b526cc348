# Bug C6: fixed.
"""The template of a program's `env_vars` is killed, with an actor and tasks under it, then while it starts, and then
the node's own. All work should go on, once, with its variables."""

import harness
from tools.commands import *


@ray.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count, os.environ["SETTING"]


@ray.remote
def slow(number):
    time.sleep(0.3)
    return number, os.environ["SETTING"]


def main():
    ray.init(address=up(1), runtime_env={"env_vars": {"SETTING": "on"}})
    (node,) = map(psutil.Process, harness._pids.values())
    counter, got = Counter.remote(), []
    for depth in 2, 2, 1:
        got.append(get(counter.add.remote()))
        refs = [slow.remote(number) for number in range(6)]
        ray.wait(refs)
        (own,) = node.children()
        victims = [own] if depth == 1 else [it for it in own.children() if "SETTING" in it.environ()]
        assert victims
        if not CONTROL:
            harness._kill_all(victims)
            if depth == 2:
                harness._kill_all(until(lambda: set(own.children()) - set(victims)))  # noqa: B023
        assert get(refs) == [(number, "on") for number in range(6)]
    return differs([*got, get(counter.add.remote())], [(count, "on") for count in range(1, 5)])


run(main)
