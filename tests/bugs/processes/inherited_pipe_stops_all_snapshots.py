# Bug M7109: fixed.
"""PROMISE. No fault is needed to lose the checkpoints, and one death shows it. `upwell node` is started with one
spare descriptor open: a pipe, as a shell's `<(command)`, a wrapper script or a CI runner leaves one. Every worker
inherits it, so no actor on that node ever gets a periodic snapshot. The warning blames the actor ("its descriptor 3
leads out of the process"), whose code opens nothing. After a death the actor replays every call since its
constructor. The main job's simulators did the same. Right: workers get none of the node's descriptors, as under
`upwell up`, and the actor is back within seconds. The control leaves the pipe out.
"""

from tools.booting_nodes import *


@ray.remote
class Simulator:
    steps = 0

    def step(self, seconds):
        end = time.thread_time() + seconds
        while time.thread_time() < end:
            sum(range(10_000))
        self.steps += 1
        return self.steps


def main():
    reader, _ = os.pipe()
    nodes = cluster(3, pass_fds=() if CONTROL else [reader])
    ray.init(address=ADDRESS)
    simulator = Simulator.remote()
    for _ in range(300):
        get(simulator.step.remote(0.1))
    (row,) = json.loads(upwell("list", "actors", "--json"))
    next(node for node in nodes if node.id == row["node"]).kill()
    began = time.monotonic()
    assert get(simulator.step.remote(0), 150) == 301
    print(
        f"it restores from its {row['restores_from']}, replays {row['replay_steps']} steps, "
        f"and is back after {time.monotonic() - began:.1f} s"
    )
    return row["restores_from"] != "snapshot"


run(main)
