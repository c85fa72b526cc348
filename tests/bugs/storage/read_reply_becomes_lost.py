# Bug U4: fixed.
"""A deterministic task steps a deterministic actor, and notes a reply with its ID. Their machine dies, and is back
after 45 s. Meanwhile the driver has cancelled the task and killed the actor. The ID now raises ObjectLostError. It
should give the reply that was read (P2)."""

from tools.hosts import *


@ray.remote(deterministic=True, resources={"m3": 1})
class Simulator:
    def __init__(self):
        self.steps = 0

    def step(self):
        time.sleep(0.002)
        self.steps += 1
        return self.steps


@ray.remote(deterministic=True)
def rollout(simulator, notes, node_pid):
    for _ in range(5):
        ray.get(simulator.step.remote())
    ref = simulator.step.remote()
    id = ref.hex()
    reply = ray.get(ref)
    if not os.path.exists(notes):
        os.kill(node_pid, signal.SIGSTOP)  # The machine dies within milliseconds of the reply.
        with open(notes, "w") as file:
            print(id, reply, file=file)
    time.sleep(1000)


def main():
    machines = [Machine(number) for number in (1, 2, 3)]
    address = form(machines)
    connect(address, machines[2])
    simulator, notes = Simulator.remote(), f"{DIR}/notes"
    get(simulator.step.remote())
    task = rollout.remote(simulator, notes, machines[2].process.pid)
    assert wait_until(lambda: os.path.exists(notes) and open(notes).read(), 20)
    power_off(machines[2])
    id, reply = open(notes).read().split()
    if not CONTROL:
        ray.cancel(task, force=True, recursive=False)
        ray.kill(simulator)
    ref = ray.ObjectRef.from_hex(id)
    ray.wait([ref], timeout=45)
    machines[2].start()
    return differs(attempt(lambda: ray.get(ref), 30), int(reply))


run(main)
