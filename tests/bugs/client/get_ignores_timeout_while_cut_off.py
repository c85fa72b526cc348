# Bug C17: fixed.
"""Large results are ready on other nodes, and those freeze for 20 s. `get(timeout=2)` waits for all of that time. It
should give the values or raise GetTimeoutError within a few seconds."""

from tools.outcomes import *


@ray.remote
def make():
    return np.arange(1_000_000)


def main():
    start(5, 1)
    home = ray.get_runtime_context().get_node_id()
    others = {node["id"]: node["pid"] for node in json.loads(cli("status", "--json"))["nodes"] if node["id"] != home}
    refs = [make.options(scheduling_strategy=on(node)).remote() for node in others]
    assert not ray.wait(refs, num_returns=len(refs), timeout=30, fetch_local=False)[1]
    time.sleep(1)
    for pid in [] if CONTROL else others.values():
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(20, os.kill, [pid, signal.SIGCONT]).start()
    began = time.time()
    print(outcome(lambda: len(ray.get(refs, timeout=2)), 40))
    took = time.time() - began
    print(f"get(timeout=2) took {took:.1f} s, expected under 6 s")
    return took > 6


run(main)
