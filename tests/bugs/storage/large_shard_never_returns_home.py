# Bug S10: fixed.
"""A machine with a slow disk restarts while its shard holds 60 MB. It is dropped each time before it has written its
copy, which it then deletes, so it never runs work again. Right: it catches up, and runs the task that needs it."""

from tools.machines import *


@ray.remote(resources={"m2": 1})
def hello():
    return "hello"


def main():
    machines = [Machine(1), Machine(2).own_disk(), Machine(3), Machine(4)]
    address = form(machines)
    connect(address, machines[1])
    with ray.batch():
        refs = [ray.put(os.urandom(30_000)) for _ in range(40 if CONTROL else 2_000)]
    time.sleep(3)

    power_off(machines[1])
    time.sleep(3)
    with machines[1].slow_disk():
        machines[1].start()
        got = attempt(lambda: ray.get(hello.remote()), 60)
    print(f"got {got!r}, expected 'hello'")
    return got != "hello"


run(main)
