# Bug S7: fixed.
"""The disk of the leader, one of three machines, hangs while its process lives. A script on another machine stops
for as long as that lasts. Right: the machine is treated as dead, and the script finishes."""

from tools.machines import *


@ray.remote
def square(x):
    return x * x


def main():
    machines = [Machine(1).own_disk(), Machine(2), Machine(3)]
    address = form(machines)
    assert "leader" in status(address)["nodes"][0]["roles"]
    connect(address, machines[1])
    work = lambda: sum(ray.get([square.remote(x) for x in range(100)]))
    assert work() == 328350

    with contextlib.nullcontext() if CONTROL else machines[0].hung_disk():
        got = attempt(work, 25)
    print(f"got {got!r}, expected 328350")
    return got != 328350


run(main)
