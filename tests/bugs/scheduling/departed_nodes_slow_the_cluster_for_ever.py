# Bug S4551: fixed.
# It takes a minute or so.
# It needs spare cores.
"""Three nodes outlive 300 spot nodes. A call then cost them several times as much processor time, for good. Right: at
most twice as much. The control has the same ten spot nodes come and go 30 times."""

from tools.node_costs import *


@ray.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def main():
    steady, counter = form(3, "--cpus", 2), Counter.remote()

    def call():
        first = get(counter.add.remote())
        assert [get(counter.add.remote()) for _ in range(2000)] == list(range(first + 1, first + 2001))

    before_s, spots = cost_s(steady, call), []
    for _ in range(30):
        if CONTROL and spots:
            for node in spots:
                node.start()
        else:
            spots = [Node("--cpus", 1, "--spot") for _ in range(10)]
        for node in [node.joined() for node in spots]:
            node.process.terminate()
        for node in spots:
            node.process.wait(60)
    time.sleep(5)
    after_s = cost_s(steady, call)
    print(f"2,000 calls cost the three nodes {before_s:.1f} s of CPU before and {after_s:.1f} s after")
    return after_s > 2 * before_s


run(main)
