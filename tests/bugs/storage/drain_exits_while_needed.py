# Bug O10: fixed.
"""One of three nodes is being drained, and is waiting for a task to end, when another dies. The draining node exits
at once, with its copies and its vote, and the cluster stops. It should stay until it can be spared, so that one
death costs only time."""

from tools.commands import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
def rollout(marker):
    Path(marker).touch()
    time.sleep(12)
    return 42


def main():
    start()
    _, leaver, victim = sorted(node["NodeID"] for node in ray.nodes())
    result = rollout.options(scheduling_strategy=NodeAffinitySchedulingStrategy(leaver, soft=True)).remote(
        str(WORK / "begun")
    )
    assert until((WORK / "begun").exists)
    drain = None if CONTROL else launch(UPWELL, "drain", leaver, "--dir", DIR)
    time.sleep(2)
    node = psutil.Process(harness._pids[victim])
    harness._kill_all([node, *node.children(recursive=True)])
    try:
        answer = get(result, 40)
    except Exception as error:
        answer = type(error).__name__
    print(drain and finish(drain, 1))
    print(f"got {answer}, expected 42")
    return answer != 42


run(main)
