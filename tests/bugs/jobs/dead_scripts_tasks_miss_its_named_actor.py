# Bug S7202: open.
# Symptom: "Failed to look up"
"""ERROR, with the actor's state LOST: a script's named actor ends with the script, ahead of its saved tasks.

A script makes a named counter and a named placement group, keeps both handles, and submits tasks that find them by
`get_actor` and `get_placement_group`. It is then killed (or ends: `--exit`). The tasks are saved, and run, but each
raises `ValueError: Failed to look up`. guarantees.md: "Your script dies: its submitted work continues... Its actors
end once that work is done". In the control the script lives on, and each task has its result.
"""

import subprocess
import sys

from harness import CONTROL, get, ray, run, up

SCRIPT = """
import sys, time
import upwell as ray
from upwell.util.placement_group import get_placement_group, placement_group

ray.init(sys.argv[1])

@ray.remote(num_cpus=0)
class Counter:
    count = 0
    def add(self):
        self.count += 1
        return self.count

@ray.remote
def count():
    time.sleep(3)
    return ray.get(ray.get_actor("counter").add.remote())

@ray.remote
def bundles():
    time.sleep(3)
    return get_placement_group("group").bundle_count

counter, group = Counter.options(name="counter").remote(), placement_group([{"CPU": 0.1}], name="group")
assert ray.get(counter.add.remote()) == 1
print(count.remote().hex(), bundles.remote().hex(), flush=True)
time.sleep(int(sys.argv[2]))
"""


def outcome(text):
    try:
        return get(ray.ObjectRef.from_hex(text))
    except ValueError as error:
        return repr(error.cause)


def main():
    ray.init(address=(address := up()))
    exits = "--exit" in sys.argv and not CONTROL
    script = subprocess.Popen(
        [sys.executable, "-c", SCRIPT, address, "0" if exits else "600"], stdout=subprocess.PIPE, text=True
    )
    ids = script.stdout.readline().split()
    if not CONTROL and not exits:
        script.kill()
    got = [outcome(text) for text in ids]
    print(f"got {got}, expected [2, 1]")
    return got != [2, 1]


run(main)
