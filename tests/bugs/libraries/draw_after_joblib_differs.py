# Bug R313: fixed.
"""joblib's thread pickles `np.random.normal`, and so reads the generator's state, while a task draws further pieces.
That came at another point in the replay, so the next draw differed. It should be the one that had been sent."""

import ctypes

from tools.placement import *


@ray.remote(num_cpus=0)
class Ledger:
    kept = None

    def keep(self, value=None):
        self.kept = self.kept or value
        return self.kept


@ray.remote
def send(ledger):
    import joblib

    with ray.unrecorded():
        is_first = not Path(DIR, "pid").is_symlink()

    class Pause:
        def __reduce__(self):
            ctypes.CDLL(None).usleep(20_000 if is_first else 0)
            return int, ()

    def pieces():
        for _ in range(12):
            ctypes.CDLL(None).usleep(0 if is_first else 20_000)
            yield joblib.delayed(len)([Pause(), np.random.normal, np.random.random()])

    joblib.Parallel(2)(pieces())
    ray.get(ledger.keep.remote(value := np.random.random()))
    with ray.unrecorded():
        if is_first and not CONTROL:
            Path(DIR, "pid").symlink_to(str(os.getpid()))
            time.sleep(60)
    return value


def main():
    start()
    ledger = Ledger.remote()
    result = send.remote(ledger)
    if not CONTROL and until(Path(DIR, "pid").is_symlink):
        os.kill(int(os.readlink(f"{DIR}/pid")), signal.SIGKILL)
    return differs(answer(result), get(ledger.keep.remote()))


run(main)
