# Bug M7108: fixed.
"""A broken promise, with three deaths or drains, however far apart: the actors are then never spread out again. Four
nodes of two cores run eight busy one-core actors. One node is killed, and started again. Twice its actors come back
to it within about 20 s. The third time it stays empty for good, and they share other actors' cores. Nothing warns.
Three drains (`--drain`) do the same. If another node is killed each time (the control), its actors always come back.
"""

from tools.measured_nodes import *


@ray.remote(num_cpus=1)
class Simulator:
    def step(self):
        end_s = time.thread_time() + 0.002
        while time.thread_time() < end_s:
            pass


def main():
    nodes = cluster(4)
    simulators = [Simulator.remote() for _ in range(8)]

    def step_all():
        while True:
            ray.get([simulator.step.remote() for simulator in simulators])
            time.sleep(0.05)

    def counts():
        places = [row["node"] for row in listed("actors")]
        return [places.count(node.id) for node in nodes]

    threading.Thread(target=step_all, daemon=True).start()
    assert wait_until(lambda: counts() == [2] * 4, 30)
    time.sleep(3)
    for number in 1, 2, 3:
        victim = nodes[number if CONTROL else 3]
        victim.process.terminate() if "--drain" in sys.argv else victim.kill()
        victim.process.wait(60)
        time.sleep(3)
        victim.start()
        began_s = time.monotonic()
        is_even = wait_until(lambda: counts() == [2] * 4, 100, 1)
        print(f"{time.monotonic() - began_s:.0f} s after return {number}, the nodes have {counts()} actors")
        if not is_even:
            assert number == 3
            return True


run(main)
