# Bug S11: fixed.
"""Something else leaves 100 MB free on one of five machines. The others have plenty. Tasks with 100 kB results, from
a script on another machine, fail for good with OutOfDiskError. Right: the copies go to machines with room, and every
task finishes."""

from tools.machines import *


@ray.remote
def render(i):
    return bytes([i]) * 100_000


def main():
    machines = [Machine(1), Machine(2).small_disk(1000), Machine(3), Machine(4), Machine(5)]
    address = form(machines)
    neighbour = next(shard["home"] for shard in status(address)["shards"] if machines[1].id in shard["backups"])
    connect(address, machines[int(neighbour) - 1])
    if not CONTROL:
        sh(f"fallocate -l 900M {machines[1].disk}/other_program.log")
    time.sleep(10)

    def count_right():
        outcomes = [
            attempt(lambda: get(ref) == bytes([i]) * 100_000, 30)
            for i, ref in enumerate([render.remote(i) for i in range(20)])
        ]
        print(set(outcomes) - {True})
        return outcomes.count(True)

    got = attempt(count_right, 40)
    print(f"tasks that gave their result: {got}, expected 20")
    return got != 20


run(main)
