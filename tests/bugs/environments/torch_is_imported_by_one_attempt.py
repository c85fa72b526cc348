# Bug R81: fixed.
"""A task draws from PyTorch, which its worker has already. Its replay has to import that, and draws other numbers."""

from tools.tallies import *


@ray.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)

    def all(self):
        return self.rows


@ray.remote
def draw(sink, is_held):
    import torch

    number = torch.rand(1).item()
    ray.get(sink.add.remote((number, os.getpid())))
    with ray.unrecorded():
        while is_held and not Path(is_held).exists():
            time.sleep(0.02)
    return number


def main():
    start(1, 1)
    sink, release = Sink.remote(), Path(DIR, "release")
    get(draw.remote(sink, None))
    ref = draw.remote(sink, release)
    wait_until(lambda: len(get(sink.all.remote())) == 2)
    number, worker = get(sink.all.remote())[1]
    if not CONTROL:
        os.kill(worker, signal.SIGKILL)
    release.touch()
    return differs(get(ref), number)


run(main)
