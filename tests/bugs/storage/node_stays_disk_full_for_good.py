# Bug M7305: fixed.
"""With no fault. A machine's disk has 600 MB, of which 340 hold the system, as more than half of most disks
does. A program's own values and one checkpoint fill the rest for a moment, and are then all
dropped. The node is "disk full" and takes no
work from then on, with as much room as it has ever had, and through a restart. Work that needs it never runs.
Right: it comes back. The control holds fewer values, which do not fill the disk."""

from tools.spot_machines import *


@ray.remote(checkpoint="pickle_every_call", resources={"m1": 1})
class Learner:
    def step(self):
        self.weights = np.random.rand(2_000_000)
        return "stepped"


def states(address):
    return [node["state"] for node in json.loads(upwell("list", "nodes", "--address", address, "--json").stdout)]


def main():
    machines = [Machine(1), Machine(2), Machine(3).small_disk(600)]
    special = machines[2]
    sh(f"fallocate -l 340M {special.disk}/system")
    address = form(machines)
    connect(address, machines[0])
    free_mb = lambda: shutil.disk_usage(special.disk).free // MB
    on_special = ray.remote(lambda: "done").options(resources={"m3": 1})
    print("at first:", free_mb(), "MB free", states(address), get(on_special.remote()))
    refs = []
    with contextlib.suppress(ray.exceptions.OutOfDiskError):
        for i in range(10 if CONTROL else 45):
            refs.append(ray.put(np.full(500_000, float(i))))
    learner = Learner.remote()
    print(attempt(lambda: get(learner.step.remote()), 20))
    time.sleep(3)
    print("with", len(refs), "values:", free_mb(), "MB free", states(address))
    refs.clear()
    ray.kill(learner)
    time.sleep(15)
    print("all dropped:", free_mb(), "MB free", states(address))
    is_wrong = differs(attempt(lambda: get(on_special.remote(), 30), 35), "done")
    print(upwell("status", "--address", address).stdout)
    kill_nodes(special)
    special.start()
    time.sleep(10)
    print("after a restart:", free_mb(), "MB free", states(address))
    return differs(attempt(lambda: get(on_special.remote(), 10), 15), "done") | is_wrong


run(main)
