# Bug O425: fixed.
"""An actor starts its simulator and keeps no `Popen`. Its hook for restoring starts another, and steps it as far. Its
worker alone is killed, and the first simulator, which a checkpoint had passed, lives on. It should go on from 4."""

from tools.simulator_server import *


@ray.remote(checkpoint="pickle_every_call")
class Restorable:
    def __init__(self):
        subprocess.Popen([sys.executable, "-c", SERVER], stderr=subprocess.DEVNULL)
        self.steps = 0
        assert until(is_served)

    def __upwell_save__(self):
        return self.steps

    def __upwell_restore__(self, steps):
        self.__init__()
        for _ in range(steps):
            self.step()

    def step(self):
        self.steps += 1
        return take_step(self)

    pid = own_pid


def main():
    start()
    actor = Restorable.remote()
    assert get([actor.step.remote() for _ in range(3)]) == [1, 2, 3]
    worker = get(actor.pid.remote())
    if CONTROL:
        end_server()
    os.kill(worker, signal.SIGKILL)
    return differs(get([actor.step.remote() for _ in range(3)]), [4, 5, 6])


run(main)
