# Bug M1218: fixed.
"""Two machines have one device each, which tasks hold, and more tasks wait for the second's. The first machine dies,
and the second's task then ends. A waiting task takes the device before the one that had begun. Right: that one goes
on."""

from tools.moves import *


@ray.remote(num_cpus=0, resources={"lab": 1000})
def use(name):
    ray.put(name)
    with ray.unrecorded(), open(f"{SHARED}/starts{int(ray.get_runtime_context().get_node_id())}", "a") as starts:
        print(name, file=starts)
    while not os.path.exists(f"{SHARED}/go"):
        time.sleep(0.1)


def starts(n):
    return path.read_text().split() if (path := Path(SHARED, f"starts{n}")).exists() else []


def main():
    machines()
    refs = [use.options(scheduling_strategy=on(n)["scheduling_strategy"]).remote(f"on{n}") for n in (2, 3)]
    until(lambda: starts(2) and starts(3))
    pinned = use.options(scheduling_strategy=NodeAffinitySchedulingStrategy("00000003", soft=False))
    refs += [pinned.remote("waiting") for _ in range(0 if CONTROL else 3)]
    kill_machine(2, always=True)
    ray.wait(refs, timeout=5)
    Path(SHARED, "go").touch()
    get(refs)
    return differs(starts(3)[1:2], ["on2"])


run(main)
