# Bug M6: fixed.
# It needs cgroup v1.
"""A task is given 800 MB of arguments, in 40 values, on a machine of 600 MB. The kernel kills its worker before the
task has begun, which uses no retry, so another is started and killed, without end. The control gives it five
values. Right: the answer, or an error after three retries."""

from tools.small_memory import *

VALUES = 5 if CONTROL else 40


@ray.remote
def total(*arrays):
    return sum(int(array[-1]) for array in arrays)


def main():
    machine = Box(1, 600)
    ray.init(address=machine.found("--copies", 1))
    refs = [ray.put(np.full(20 * MB // 8, x)) for x in range(VALUES)]
    ref = total.remote(*refs)
    wait_until(lambda: ray.wait([ref], timeout=0)[0] or machine.kills() >= 20, 150)
    is_over = bool(ray.wait([ref], timeout=1)[0])
    print(f"got {attempt(lambda: ray.get(ref), 5)!r} after {machine.kills()} kills, expected the sum or an error")
    return not is_over or answer(ref) not in (sum(range(VALUES)), "OutOfMemoryError")


run(main)
