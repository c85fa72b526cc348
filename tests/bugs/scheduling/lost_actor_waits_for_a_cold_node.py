# Bug S4553: fixed.
"""A node dies just after another has joined, whose Python takes 12 s to start. The lost actor was sent there, though
four other nodes each had a core free. Right: it goes to one of those. The control lets the new node start first."""

from tools.node_costs import *

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=1)
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count, ray.get_runtime_context().get_node_id()


def main():
    nodes = form(5, "--cpus", 2)
    counters = [
        Counter.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.id, soft=True)).remote()
        for node in nodes
    ]
    assert get([counter.add.remote() for counter in counters]) == [(1, node.id) for node in nodes]
    slow = Path(DIR, "slow")
    slow.mkdir()
    (slow / "sitecustomize.py").write_text("import sys, time\nif 'node' not in sys.argv:\n    time.sleep(12)\n")
    os.environ["PYTHONPATH"] = str(slow)
    new = Node("--cpus", 2).joined()
    time.sleep(20 if CONTROL else 1)
    nodes[-1].kill()
    began = time.time()
    count, node = get(counters[-1].add.remote(), 90)
    assert count == 2
    print(f"it was back after {time.time() - began:.1f} s, on {'the new node' if node == new.id else 'an old node'}")
    return node == new.id and not CONTROL


run(main)
