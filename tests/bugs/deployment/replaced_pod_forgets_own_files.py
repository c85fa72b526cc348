# Bug F1532: fixed.
"""Tasks and actors keep a file in their container's home folder, and one pod is replaced. Its overlay shows the ID of
the disk beneath, so the new one passed for the old, and the work counted 1 row of 4. The control gives each overlay an
ID."""

from tools.stateful_set import *


def add_row(name):
    with open(path := os.path.expanduser(f"~/{name}.csv"), "a") as file:
        file.write("row\n")
    with open(path) as file:
        return len(file.readlines())


@ray.remote(num_cpus=1)
class Recorder:
    def add(self, name):
        return add_row(name)


@ray.remote(num_cpus=0)
class Gate:
    count = 0

    def add(self, more):
        self.count += more
        return self.count


@ray.remote
def rollout(name, gate):
    for _ in range(3):
        add_row(name)
    gate.add.remote(1)
    while ray.get(gate.add.remote(0)) < 100:
        time.sleep(2)
    return add_row(name)


def main():
    pods = Pods(3, flags=r"--resources {\"$POD_NAME\":2}", overlay="" if CONTROL else ",uuid=off")
    ray.init("upwell:7733")
    gate, places = Gate.remote(), [dict(resources={f"upwell-{n}": 1}) for n in range(3)]
    actors = [Recorder.options(**place).remote() for place in places]
    for _ in range(3):
        get([actor.add.remote(f"actor{n}") for n, actor in enumerate(actors)])
    tasks = [rollout.options(**place).remote(f"task{n}", gate) for n, place in enumerate(places)]
    assert until(lambda: get(gate.add.remote(0)) == 3)
    pods.delete(2, grace=0 if "--kill" in sys.argv else 100)
    pods.start(2)
    assert pods.all_ready()
    time.sleep(4)
    gate.add.remote(100)
    rows = get([actor.add.remote(f"actor{n}") for n, actor in enumerate(actors)]), get(tasks)
    print("rows of the actors and of the tasks:", rows, "expected 4 each")
    return rows != ([4] * 3, [4] * 3)


run(main)
