# Bug R352: fixed.
"""A task's side thread seeds `random` and draws, while its main thread waits for joblib. The replay moved the generator
as that work ended. It should draw the same."""

import random
import threading
from tools.tallies import *


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.kept = []

    def keep(self, v=None):
        if v is not None:
            self.kept.append(v)
        return self.kept


@ray.remote
def send(ledger):
    import joblib

    with ray.unrecorded():
        first = not Path(DIR, "pid").is_symlink()
    drawn, begun = [], threading.Event()

    def side():
        begun.wait()
        random.seed(7)
        for _ in range(40):
            drawn.append(random.randrange(10**6))
            time.sleep(0.05)

    def pieces():
        begun.set()
        for _ in range(2):
            yield joblib.delayed(time.sleep)(0.2)

    t = threading.Thread(target=side)
    t.start()
    joblib.Parallel(2)(pieces())
    t.join()
    drawn.append(random.randrange(10**6))
    ray.get(ledger.keep.remote(drawn))
    with ray.unrecorded():
        if first and not CONTROL:
            Path(DIR, "pid").symlink_to(str(os.getpid()))
            time.sleep(60)
    return drawn


def main():
    start()
    ledger = Ledger.remote()
    r = send.remote(ledger)
    if not CONTROL and until(Path(DIR, "pid").is_symlink):
        os.kill(int(os.readlink(f"{DIR}/pid")), signal.SIGKILL)
    g = random.Random(7)
    exp = [g.randrange(10**6) for _ in range(41)]
    got = answer(r)
    kept = get(ledger.keep.remote())
    return differs((got if isinstance(got, str) else got == exp, kept == [exp]), (True, True))


run(main)
