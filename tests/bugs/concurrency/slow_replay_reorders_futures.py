# Bug V1: fixed.
"""A task's second future completed before its first. Its replay takes over ten seconds to begin the second, and lets
the first complete meanwhile. It should return the order that it had already sent."""

from tools.placement import *


@ray.remote(num_cpus=0)
def rest(seconds):
    time.sleep(seconds)


@ray.remote(num_cpus=0)
class Ledger:
    order = None

    def keep(self, order=None):
        self.order = self.order or order
        return self.order


@ray.remote
def race(ledger):
    order = []
    rest.remote(2).future().add_done_callback(lambda _: order.append("slow"))
    with ray.unrecorded():
        if is_replay := Path(DIR, "pid").is_symlink():
            time.sleep(11)
    rest.remote(0).future().add_done_callback(lambda _: order.append("quick"))
    with ray.unrecorded():
        while len(order) < 2:
            time.sleep(0.01)
    ray.get(ledger.keep.remote(order))
    with ray.unrecorded():
        if not (is_replay or CONTROL):
            Path(DIR, "pid").symlink_to(str(os.getpid()))
            time.sleep(60)
    return order


def main():
    start()
    ledger = Ledger.remote()
    result = race.remote(ledger)
    if not CONTROL and until(Path(DIR, "pid").is_symlink):
        os.kill(int(os.readlink(f"{DIR}/pid")), signal.SIGKILL)
    return differs(answer(result, 40), get(ledger.keep.remote()))


run(main)
