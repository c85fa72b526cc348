# Bug S7214: fixed.
"""LOST, with no fault. A named learner hands its last results to a named store in `__ray_shutdown__`. The script ends
with one task still running. Both actors are then dismissed at once, so the hook's call is refused. The store should end
after the learner, as in the control, where they have no names. With `--store` or `--learner` only that has a name.
"""

from harness import *

SCRIPT = """
import sys, time
import upwell as ray

address, path, store_name, learner_name = sys.argv[1:]
ray.init(address)

@ray.remote
class Store:
    def add(self, line):
        with open(path, "a") as file:
            file.write(line)

@ray.remote
class Learner:
    def __init__(self, store):
        self.store = store

    def step(self):
        ray.get(self.store.add.remote("first"))

    def __ray_shutdown__(self):
        ray.get(self.store.add.remote(", last"))

store = Store.options(name=store_name or None).remote()
learner = Learner.options(name=learner_name or None).remote(store)
ray.get(learner.step.remote())
ray.remote(lambda: time.sleep(2)).remote()
"""


def main():
    address, path = up(2, 2), Path(new_scratch(), "log")
    names = [
        "" if CONTROL or f"--{other}" in sys.argv else it for it, other in (("store", "learner"), ("learner", "store"))
    ]
    subprocess.run([sys.executable, "-c", SCRIPT, address, path, *names], check=True)
    until(lambda: "last" in path.read_text(), 15)
    return differs(path.read_text(), "first, last")


run(main)
