# Bug A4: fixed.
"""A node's workers are listed, and then killed one after another. A task's retry begins on one whose turn has yet to
come, and is charged again, until the task fails. So does an actor's. Right: one such sweep costs each of them one."""

from tools.crashes import *


def hold(gate):
    with ray.unrecorded():
        open(f"{gate}.{os.readlink('/proc/self')}", "w").close()
        wait_for(lambda: os.path.exists(gate))
    return "done"


@ray.remote(max_restarts=1)
class Holder:
    def hold(self, gate):
        return hold(gate)


def sweep(ref, gate):
    """Each time, the turn comes to whichever of the listed workers has begun the work."""
    wait_for(lambda: any(os.path.exists(f"{gate}.{worker.pid}") for worker in workers()))
    wait_for(lambda: len(workers("idle")) >= 2)
    listed, killed = workers(), []

    def holders():
        return [worker for worker in workers() if worker not in killed and os.path.exists(f"{gate}.{worker.pid}")]

    while not CONTROL and wait_for(lambda: holders() or has_ended(ref)) and set(holders()) & set(listed):
        crash(victims := holders())
        killed += victims
    open(gate, "w").close()
    return outcome(ref)


def main():
    ray.init(num_cpus=4, log_to_driver=False)
    task = sweep(ray.remote(max_retries=1)(hold).remote(f"{DIR}/task"), f"{DIR}/task")
    holder = Holder.remote()
    return differs([task, sweep(holder.hold.remote(f"{DIR}/call"), f"{DIR}/call")], ["done", "done"])


run(main)
