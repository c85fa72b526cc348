# Bug S11: fixed.
"""Something else leaves 100 MB free on one of three machines, and results of 100 kB are refused, though the cluster
would do without that machine if it died. Right: they are saved on the other two, and it gets its copies back once it
has room."""

from tools.machines import *


@ray.remote
def render(i):
    return bytes([i]) * 100_000


def main():
    machines = [Machine(1), Machine(2).small_disk(1000), Machine(3)]
    address = address_of(form(machines), *machines)
    connect(address, machines[0])
    ballast = Path(machines[1].disk, "other_program.log")
    sh(f"fallocate -l {1 if CONTROL else 900}M {ballast}")
    assert CONTROL or wait_until(lambda: any(node["disk_is_full"] for node in status(address)["nodes"]), 60)
    refs, expected = [render.remote(i) for i in range(20)], [bytes([i]) * 100_000 for i in range(20)]
    while_full = attempt(lambda: get(refs) == expected, 60)
    ballast.unlink()
    assert wait_until(lambda: is_whole(address, 3), 60)
    power_off(machines[2])
    return differs([while_full, attempt(lambda: get(refs) == expected, 60)], [True, True])


run(main)
