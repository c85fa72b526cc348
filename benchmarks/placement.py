"""What placement groups cost, on three local nodes of two CPUs: python -m benchmarks.placement"""

import time

import upwell
from upwell.cluster_utils import Cluster
from upwell.util import placement_group, remove_placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

CPUS = 6
nap = upwell.remote(lambda seconds: time.sleep(seconds))


def seconds_for(act) -> float:
    began = time.perf_counter()
    act()
    return time.perf_counter() - began


def one_after_another(count: int) -> None:
    for _ in range(count):
        group = placement_group([{"CPU": 1}] * 3, "STRICT_SPREAD")
        upwell.get(group.ready())
        remove_placement_group(group)


def all_at_once(count: int) -> None:
    groups = [placement_group([{"CPU": 0.001}] * 2, "SPREAD") for _ in range(count)]
    upwell.get([group.ready() for group in groups])
    for group in groups:
        remove_placement_group(group)


def busy_percent(task, count: int = 1200, seconds: float = 0.01) -> float:
    return 100 * count * seconds / CPUS / seconds_for(lambda: upwell.get(task.remote_many([seconds] * count)))


def main() -> None:
    cluster = Cluster()
    for _ in range(3):
        cluster.add_node(num_cpus=CPUS // 3)
    cluster.connect()
    try:
        print(f"10 ms tasks in no group: cores {busy_percent(nap):.0f}% busy")
        print(f"made, ready and removed, in turn: {seconds_for(lambda: one_after_another(100)) * 10:.1f} ms each")
        print(f"1,000 made, ready and removed together: {seconds_for(lambda: all_at_once(1000)):.2f} s")
        group = placement_group([{"CPU": 1}] * CPUS)
        group.wait()
        seated = nap.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group))
        print(f"10 ms tasks in any bundle of a group: cores {busy_percent(seated):.0f}% busy")
    finally:
        cluster.shutdown()


if __name__ == "__main__":
    main()
