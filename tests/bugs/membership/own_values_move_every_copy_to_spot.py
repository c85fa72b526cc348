# Bug S7207: fixed.
"""No outside event but the reclaim. The steady machines' disks have 600 MB, of which 340 hold the system from the
start. A program's own results and checkpoints fill them a few times, and are dropped each time. One steady node
after another becomes "disk full" for good, until every copy is on a spot machine. The disks are as free as at first
when the spot machines are reclaimed, and all is lost. The control's disks have 260 MB and nothing else.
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
    print(ask(address, DEPOSIT))
    for _ in range(3):
        refs, learners = [], [Learner.options(resources={f"m{it.number}": 1}).remote() for it in spot]
        for machine in spot:
            attempt(lambda: refs.extend(rollouts([machine], 40)), 10)
        for learner in learners:
            attempt(lambda: get(learner.step.remote(), 4), 5)
            time.sleep(2)
        refs.clear()
        for learner in learners:
            attempt(lambda: ray.kill(learner), 5)
        time.sleep(15)
        print(now := copies(address), "MB free:", [shutil.disk_usage(it.disk).free // MB for it in steady])
        if not set("123") & set("".join(now.values())):
            break
    print(upwell("status", "--address", address).stdout)
    power_off(*spot)
    time.sleep(5)
    return differs(ask(address, BALANCE, 20), "100")


run(main)
