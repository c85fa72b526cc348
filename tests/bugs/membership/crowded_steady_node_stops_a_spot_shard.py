# Bug S7208: fixed.
"""No fault and no outside event. Three steady machines' disks have 600 MB, of which 340 hold the system from the
start. Three spot machines have plenty. The program's own results and checkpoints fill the steady disks. One steady
node restarts itself, and a spot machine's shard is left with one copy, on that spot machine, and saves nothing. Even
small calls there get no answer and no error. Right: large values are refused and small calls succeed. The control's
disks have 260 MB and nothing else on them, so they fill as soon.
"""

from tools.spot_machines import *


@ray.remote(checkpoint="pickle_every_call")
class Learner:
    def step(self):
        self.weights = np.random.rand(2_000_000)
        return "stepped"


def copies(address):
    shards = status(address)["shards"]
    return {it["home"][-1]: "".join(x[-1] for x in [it["primary"] or "-", *it["backups"]]) for it in shards}


def main():
    address, steady, spot = spot_cluster(3, 260 if CONTROL else 600)
    for machine in [] if CONTROL else steady:
        sh(f"fallocate -l 340M {machine.disk}/system")
    counters = [Counter.options(resources={f"m{it.number}": 1}).remote() for it in spot]
    get([it.add.remote() for it in counters])
    refs = [ref for machine in spot for ref in rollouts([machine], 40)]
    learners = [Learner.options(resources={f"m{it.number}": 1}).remote() for it in spot]
    print(len(refs), "results, with copies on", copies(address))
    for learner in learners * 2:
        print(attempt(lambda: get(learner.step.remote()), 5)[:40], copies(address))
        time.sleep(2)
    time.sleep(10)
    is_wrong = differs([attempt(lambda: get(it.add.remote()), 15) for it in counters], [2, 2, 2])
    print(copies(address))
    refs.clear()
    time.sleep(20)
    print("with all refs dropped:", [attempt(lambda: get(it.add.remote()), 5) for it in counters], copies(address))
    print(upwell("status", "--address", address).stdout)
    return is_wrong


run(main)
