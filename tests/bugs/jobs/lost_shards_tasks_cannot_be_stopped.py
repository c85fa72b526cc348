# Bug N2202: fixed.
"""An endless task runs on one node, and the shard that submitted it is declared lost. The task keeps its resources,
though `upwell stop` says that it has been stopped. It should end."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(4, "--copies", "1")
    learner = (
        "import time; print(ray.remote(resources={'n4': 100})(lambda: time.sleep(1e6)).remote().hex()); time.sleep(3)"
    )
    task = nodes.script(learner, address=nodes.at(2))
    assert until(lambda: "running" in nodes.upwell("list", "tasks")[1])
    if not CONTROL:
        nodes.kill(2)
        assert until(lambda: nodes.upwell("declare-lost", "00000002")[0] == 0)
    print("stop:", nodes.upwell("stop", task, seconds=30))
    ray.init(nodes.at(3))
    done, _ = ray.wait([ray.remote(resources={"n4": 100})(lambda: 1).remote()], timeout=30)
    print(nodes.upwell("list", "tasks")[1])
    return not done


run(main)
