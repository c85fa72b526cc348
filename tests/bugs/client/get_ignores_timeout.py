# Bug C17: fixed.
"""A large deterministic result is lost with its node while the other cores are busy for 20 s. `get(timeout=2)` waits
for all of that time. It should give the value or raise GetTimeoutError within a few seconds."""

from tools.outcomes import *


@ray.remote(deterministic=True)
def make():
    return np.arange(100_000)


@ray.remote
def busy():
    time.sleep(20)


def main():
    start(3, 1)
    home = ray.get_runtime_context().get_node_id()
    others = [node["NodeID"] for node in ray.nodes() if node["NodeID"] != home]
    work = [busy.options(scheduling_strategy=on(node)).remote() for node in (home, others[0])]
    time.sleep(1)
    ref = make.remote()
    assert ray.wait([ref], timeout=10)[0]
    kill(others[1])
    began = time.time()
    print(outcome(lambda: len(ray.get(ref, timeout=2)), 40))
    took = time.time() - began
    print(f"get(timeout=2) took {took:.1f} s, expected under 6 s")
    return took > 6


run(main)
