# Bug M7: fixed.
# It takes a minute or so.
"""One `get` reads 20,000 arrays of 40 kB, which is more than the store of 300 MB holds. For each one beyond that,
the node sorts all of its values in search of one to evict, and the `get` takes minutes. The control reads them a
thousand at a time. Right: it costs the node at most ten times as much as reading them in parts."""

from tools.small_memory import *

VALUES = 20_000


@small_disk(2000)  # In memory: a disk takes minutes to sync and remove so many files, and only computing is judged.
def main():
    machine = Machine(1)
    ray.init(address=machine.found("--copies", 1))
    with ray.batch():
        refs = [ray.put(np.full(5000, x)) for x in range(VALUES)]
    cpu_s = lambda: sum(psutil.Process(machine.process.pid).cpu_times()[:2])

    def cost_s(at_once):
        before_s = cpu_s()
        got = attempt(
            lambda: sum(
                sum(int(array[-1]) for array in ray.get(refs[n:][:at_once])) for n in range(0, VALUES, at_once)
            ),
            90,
        )
        assert got in (sum(range(VALUES)), "no answer in 90 s"), got
        return cpu_s() - before_s

    in_parts_s, at_once_s = cost_s(1000), cost_s(1000 if CONTROL else VALUES)
    print(f"the node worked for {at_once_s:.1f} s of 90, against {in_parts_s:.1f} s for the same values in parts")
    return at_once_s > 10 * in_parts_s


run(main)
