# Bug S4553: fixed.
# It takes a minute or so.
"""Six actors of one CPU fill three nodes of two. After `upwell down` and `upwell up`, three CPUs were said to be free,
and three more actors started on cores that were in use. Right: none is free, and the new actors wait. The control
does not restart."""

from harness import *


@ray.remote(num_cpus=1)
class Simulator:
    def step(self):
        pass


def main():
    address = up(3, 2)
    ray.init(address=address, namespace="lab")
    get([Simulator.options(name=str(n), lifetime="detached").remote().step.remote() for n in range(6)])
    ray.shutdown()
    if not CONTROL:
        cli("down")
        cli("up")
    ray.init(address=address, namespace="lab")
    for _ in range(20):
        get([ray.get_actor(str(n)).step.remote() for n in range(6)])
        time.sleep(1)
    free = ray.available_resources().get("CPU", 0)
    nodes = sorted(row["node"][-1] for row in json.loads(cli("list", "actors", "--json")))
    more = [Simulator.remote() for _ in range(6)]
    started, _ = ray.wait([actor.step.remote() for actor in more], num_returns=6, timeout=5)
    print(f"they are on nodes {nodes}; {free} of 6 CPUs are said to be free, and {len(started)} more actors started")
    return free > 0 or bool(started)


run(main)
