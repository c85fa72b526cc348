# Bug M1803: fixed.
"""An actor is sent 200 MB in calls of 28 kB, and the process that writes its image is frozen. Once 64 MB more have
gathered, its calls wait for that image for ever. Right: they are only slowed."""

from tools.spot_machines import *

CALLS = 7000


@ray.remote
class Buffer:
    def __init__(self):
        self.count, self.ballast = 0, np.random.default_rng(0).bytes(30 * MB)

    def add(self, frame):
        self.count += 1
        return self.count, os.getpid()


def freeze_writers(worker):
    while True:
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in psutil.Process(worker).children(recursive=True):
                if sum(process.cpu_times()[:2]) > 0 and not CONTROL:
                    process.suspend()
        time.sleep(0.01)


def main():
    start()
    buffer = Buffer.remote()
    _, worker = get(buffer.add.remote(b""))
    threading.Thread(target=freeze_writers, args=[worker], daemon=True).start()

    def feed():
        for _ in range(CALLS // 100):
            with ray.batch():
                refs = [buffer.add.remote(os.urandom(28_000)) for _ in range(100)]
            count, _ = ray.get(refs)[-1]
        return count

    return differs(attempt(feed, 150), CALLS + 1)


run(main)
