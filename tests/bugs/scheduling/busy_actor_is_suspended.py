# Bug G143: fixed.
"""A script dies with its node. Ten seconds later an actor whose own thread is making calls is suspended as idle, so the
saved task that waits for those stops. So is a detached actor's child. The task should end, and the child stay."""

from tools.commands import *

SCRIPT = """
    import sys, threading, time
    import upwell as ray
    from upwell.util.queue import Queue

    @ray.remote(num_cpus=0)
    class Sampler:
        def __init__(self, queue):
            threading.Thread(target=self.sample, args=(queue,), daemon=True).start()

        def sample(self, queue):
            for number in range(100):
                time.sleep(0.2)
                queue.put(number)

    @ray.remote(num_cpus=0)
    def learn(queue, sampler):
        return sum(queue.get() for _ in range(100))

    @ray.remote(num_cpus=0)
    class Child:
        pass

    @ray.remote(num_cpus=0)
    class Service:
        def begin(self):
            self.child = Child.remote()

    ray.init(address=sys.argv[1])
    ray.get(Service.options(name="service", lifetime="detached").remote().begin.remote())
    queue = Queue()
    print(learn.remote(queue, Sampler.remote(queue)).hex(), ray.get_runtime_context().get_node_id(), flush=True)
    time.sleep(1000)
"""


def main():
    address = up(3, 2)
    driver = subprocess.Popen([sys.executable, script("main.py", SCRIPT), address], stdout=subprocess.PIPE, text=True)
    result, node = driver.stdout.readline().split()
    time.sleep(1)
    kill(node)
    driver.kill()
    time.sleep(4)
    ray.init(address=address)
    ref = ray.ObjectRef.from_hex(result)
    got = get(ref) if ray.wait([ref], timeout=45)[0] else "nothing in 45 s"
    children = [line for line in cli("list", "actors").splitlines() if "Child" in line]
    return differs((got, ["suspended" in line for line in children]), (4950, [False]))


run(main)
