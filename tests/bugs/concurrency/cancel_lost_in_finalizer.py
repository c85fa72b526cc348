# Bug C16: fixed.
"""A task is cancelled while an object's `__del__` is running, so Python drops the KeyboardInterrupt. No fault. The
task runs on, and every further `cancel` is ignored. It should stop, at the latest when it is cancelled again."""

from tools.outcomes import *

from pathlib import Path


class Connection:
    def __init__(self, closing):
        self.closing = closing

    def __del__(self):
        self.closing.touch()
        time.sleep(0 if CONTROL else 2)  # says goodbye to a slow server


@ray.remote
def train(closing):
    Connection(closing)
    while True:
        time.sleep(0.01)


def main():
    ray.init(num_cpus=2)
    closing = Path(DIR, "closing")
    ref = train.remote(closing)
    while not closing.exists():
        time.sleep(0.05)
    time.sleep(0.3)
    for _ in range(10):
        ray.cancel(ref)
        if has_stopped := bool(ray.wait([ref], timeout=1)[0]):
            break
    return differs("a task that stopped" if has_stopped else "a task that ignored 10 cancels", "a task that stopped")


run(main)
