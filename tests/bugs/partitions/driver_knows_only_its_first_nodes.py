# Bug N1603: fixed.
"""Three machines join a cluster of three, and the two old ones that the driver is not at are drained. Then its own node
dies. It never found the new nodes, and its calls hung. It should go on."""

from tools.routed_hosts import *


@ray.remote
def nap(seconds):
    time.sleep(seconds)
    return "done"


def main():
    old, new = form(3), [Host(number) for number in (4, 5, 6)]
    ray.init(address=address_of(old))
    assert get(nap.remote(0)) == "done"
    for host in new:
        host.start(*old[0].flags)
    assert wait_until(lambda: is_whole(old + new), 60)
    for host in old[1:]:
        host.process.terminate()
        assert host.process.wait(60) == 0
    assert wait_until(lambda: is_whole(old[:1] + new), 60)
    assert get(nap.remote(3 if CONTROL else 0)) == "done"
    old[0].kill()
    assert wait_until(lambda: is_whole(new), 60)
    got = attempt(lambda: ray.get(nap.remote(0)), 40)
    print(f"the cluster is whole, and the driver got: {got}")
    return got != "done"


run(main)
