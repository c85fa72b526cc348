# Bug N970: fixed.
"""Shards have two copies, and an idle node's backup freezes. Its tasks each wait for an actor, and so give their cores
back. It is sent most of another node's backlog, which then waits with it. Right: it is sent only a few."""

from tools.spot_machines import *

TASKS = 300


@ray.remote
def episode(counter):
    time.sleep(0.02)
    return ray.get(ray.get(counter[0]).add.remote())


def main():
    machines, patience = [Machine(number) for number in range(1, 6)], ["--failure-timeout-s", 200]
    address = machines[0].found("--copies", 2, *patience)
    for machine in machines[1:]:
        machine.join(address, *patience)
    assert wait_until(lambda: [len(it["backups"]) for it in status(address)["shards"]] == [1] * 5, 60)
    connect(address, machines[0])
    counter = [ray.put(Counter.options(num_cpus=0, resources={"m1": 1}).remote())]
    get([episode.options(scheduling_strategy=near(machine)).remote(counter) for machine in machines])
    CONTROL or send(signal.SIGSTOP, machines[3])
    ray.wait([episode.options(resources={"m3": 1}).remote(counter)], timeout=4)
    done, _ = ray.wait([episode.remote(counter) for _ in range(TASKS)], num_returns=TASKS - 10, timeout=60)
    return differs(len(done), TASKS - 10)


run(main)
