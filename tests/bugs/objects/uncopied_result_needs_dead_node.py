# Bug C1: fixed.
"""A quick `deterministic=True` task needs a resource that one node has. Its large result is ready, and then that
node dies. The result was never copied and no other node can make it, so `get` waits for ever. It should survive the
loss of any one machine."""

from tools.outcomes import *


@ray.remote(deterministic=True, resources={"licence": 1})
def solve():
    return np.arange(100_000)


def main():
    address = up(3, 2)
    ray.init(address=address)
    kill_licensed_node = join(address, "--cpus", "2", "--resources", '{"licence": 1}')
    ref = solve.remote()
    assert ray.wait([ref], timeout=30)[0]
    time.sleep(3)
    kill_licensed_node()
    return differs(outcome(lambda: int(ray.get(ref).sum()), 25), 4_999_950_000)


run(main)
