# Bug C1: fixed.
"""A large deterministic result is ready, and then actors take every core. The node with its only copy dies. Making it
again needs a core that never comes, so `get` hangs. A result that was ready should stay readable."""

from tools.outcomes import *


@ray.remote(deterministic=True)
def make_table():
    time.sleep(0.02)
    return np.arange(100_000)


@ray.remote(num_cpus=1)
class Worker:
    def node(self):
        return ray.get_runtime_context().get_node_id()


def main():
    start(3, 1)
    home = ray.get_runtime_context().get_node_id()
    table = make_table.remote()
    assert ray.wait([table], timeout=20)[0]
    workers = [Worker.remote() for _ in range(3)]
    get([worker.node.remote() for worker in workers])
    kill(home)
    time.sleep(3)
    return differs(outcome(lambda: int(ray.get(table).sum()), 25), 4_999_950_000)


run(main)
