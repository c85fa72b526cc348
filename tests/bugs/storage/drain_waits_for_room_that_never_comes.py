# Bug O1802: fixed.
"""A node has 160 MB of results that only lineage keeps, and its shard has 100 MB that are copied. It is sent SIGTERM.
Its backups have no room for the first, and the fourth machine has none for the second, so it stays for five minutes.
Right: it leaves, the shard does with two copies, and every result can be read."""

from tools.spot_machines import *

LENGTH = 500_000


@ray.remote(deterministic=True)
def frames(value):
    return np.full(LENGTH, float(value))


def main():
    machines = [Machine(number).small_disk(size) for number, size in enumerate([1000, 300, 300, 140], 1)]
    address, leaver = form(machines), machines[0]
    connect(address, machines[1])
    copied, uncopied = rollouts([leaver], 25), []
    for value in range(40):
        uncopied.append(frames.options(scheduling_strategy=near(leaver)).remote(value))
        ray.wait(uncopied[-1:], fetch_local=False)
    leaver.process.terminate()
    if differs(wait_until(lambda: not leaver.is_running(), 45), True):
        return True
    print(leaver.last_words())
    return differs(attempt(lambda: [int(get(it)[0]) for it in copied + uncopied], 60), [*range(25), *range(40)])


run(main)
