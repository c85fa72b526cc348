# Bug M7100: fixed.
"""HANG, with a warning after 10 s. It takes one ordinary fault: a node dies, and is started again. Seen: a loop
makes a short-lived evaluator with a GPU and a core. An async actor loses its machine, and is recovered on the GPU's.
The loop goes on while that machine is down. Once it is *back*, and idle, no evaluator starts in 80 s, and by the
code none ever does. Right: the loop goes on, as it does when the lost actor is a plain one, which is moved back
after 20 s (the control).
"""

from tools.linked_nodes import *


class Buffer:
    def node(self):
        return ray.get_runtime_context().get_node_id()


class AsyncBuffer(Buffer):
    async def ping(self):
        pass


def evaluates(seconds):
    evaluator = ray.remote(num_cpus=1, num_gpus=1)(Buffer).remote()
    has_run = bool(ray.wait([evaluator.node.remote()], timeout=seconds)[0])
    if not has_run:
        print(cluster.command("list", "actors"), ray.available_resources())
    ray.kill(evaluator)
    return has_run


def main():
    global cluster
    cluster = Cluster(
        3, [["--cpus", 2, "--gpus", 1, "--resources", '{"learner": 1}'], ["--cpus", 2], ["--storage-only"]]
    )
    ray.init(address=cluster.nodes[0].address)
    learner = ray.remote(num_cpus=1, resources={"learner": 1})(Buffer).remote()
    get(learner.node.remote())
    buffer, other = ray.remote(num_cpus=1)(Buffer if CONTROL else AsyncBuffer).remote(), cluster.nodes[1]
    assert get(buffer.node.remote()) == other.id and evaluates(30)
    other.kill()
    assert get(buffer.node.remote()) != other.id and evaluates(30), "it goes on while the machine is down"
    other.start("--join", cluster.address)
    assert until(cluster.is_whole, 60)
    began, has_run = time.time(), evaluates(80)
    print(
        f"with the machine back, an evaluator {'started' if has_run else 'had not started'} "
        f"after {time.time() - began:.0f} s"
    )
    return not has_run


run(main)
