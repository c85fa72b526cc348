# Bug C12: fixed.
"""A supervisor replaces its helper, which has the only GPU. No fault. The supervisor's last checkpoint has a handle to
the old helper, so the new one waits for ever. It should start, and be there after the supervisor's node has died."""

from tools.outcomes import *


@ray.remote(num_cpus=0, resources={"card": 1})
class Helper:
    count = 0

    def add(self):
        self.count += 1
        return self.count


@ray.remote
class Supervisor:
    def __init__(self, is_picklable):
        self.helper = Helper.remote()
        self.counts = []
        self.numbers = None if is_picklable else (number for number in range(3))

    def ask(self):
        self.counts.append(ray.get(self.helper.add.remote()))
        return self.counts

    def replace(self):
        ray.get(self.helper.add.remote())
        self.helper = Helper.remote()
        return self.ask()

    def work(self):
        time.sleep(0.02)


def main():
    address = up(3, 2)
    ray.init(address=address)
    join(address, "--cpus", "1", "--resources", '{"card": 2}')
    own = ray.get_runtime_context().get_node_id()
    victim = next(it["NodeID"] for it in ray.nodes() if it["NodeID"] != own and "card" not in it["Resources"])
    supervisors = [Supervisor.options(scheduling_strategy=on(victim)).remote(each) for each in (True, False)]
    for _ in range(0 if CONTROL else 300):
        get([supervisor.work.remote() for supervisor in supervisors])
    if (got := answer([supervisor.replace.remote() for supervisor in supervisors], 30)) != [[1], [1]]:
        return differs(got, [[1], [1]])
    kill(victim)
    return differs(answer([supervisor.ask.remote() for supervisor in supervisors], 60), [[1, 2], [1, 2]])


run(main)
