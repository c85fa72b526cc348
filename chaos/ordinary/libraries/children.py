"""Child processes."""

import gzip
import multiprocessing
import os
import signal
import subprocess
import sys
import zlib
from concurrent.futures import ProcessPoolExecutor
from itertools import chain, repeat
from multiprocessing.sharedctypes import Synchronized

import numpy as np

from chaos.ordinary.libraries.workload import Unrepeatable, Workload

_ADDER = "import sys\ntotal = 0\nfor line in sys.stdin: total += int(line); print(total)"
_DRAWER = """
import random, sys
draws = []
for line in sys.stdin: draws.append(random.random()); print(draws[-1])
print(*draws)
"""


def _python(code: str) -> subprocess.Popen:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return subprocess.Popen([sys.executable, "-uc", code], text=True, bufsize=1, **pipes)


class TorchLoader(Workload):
    def set_up(self) -> None:
        import torch

        order = {"shuffle": True, "generator": torch.Generator().manual_seed(1)}
        self.batches = iter(torch.utils.data.DataLoader(range(40_000), batch_size=4, num_workers=2, **order))
        self.total = 0

    def step(self, number: int) -> object:
        self.total += int(next(self.batches).sum())
        return self.total

    def finish(self) -> object:
        return self.total


class AsyncVectorCarts(Workload):
    def set_up(self) -> None:
        import gymnasium

        self.carts = gymnasium.make_vec("CartPole-v1", 2, vectorization_mode="async")
        self.carts.reset(seed=3)

    def step(self, number: int) -> object:
        return self.carts.step(np.array([number % 2, 1]))[0].tolist()

    def finish(self) -> object:
        return self.carts.close()


class PipedSimulator(Workload):
    def set_up(self) -> None:
        self.child = _python(_ADDER)

    def step(self, number: int) -> object:
        print(number, file=self.child.stdin)
        return int(self.child.stdout.readline())

    def finish(self) -> object:
        self.child.stdin.close()
        return self.child.wait()


class UnseededSimulator(Unrepeatable):
    def set_up(self) -> None:
        self.child = _python(_DRAWER)

    def step(self, number: int) -> object:
        print(number, file=self.child.stdin)
        return float(self.child.stdout.readline())

    def finish(self) -> object:
        self.child.stdin.close()
        return list(map(float, self.child.stdout.readline().split()))


class ShellRows(Workload):
    def step(self, number: int) -> object:
        return subprocess.check_output(f"echo {number} >> rows; wc -l < rows", shell=True, cwd=self.local)

    def finish(self) -> object:
        return (self.local / "rows").read_text().splitlines()


class ProcessPool(Workload):
    def set_up(self) -> None:
        self.pool, self.total = ProcessPoolExecutor(2), 0

    def step(self, number: int) -> object:
        self.total += sum(self.pool.map(abs, range(number % 24)))
        return self.total

    def finish(self) -> object:
        self.pool.shutdown()
        return self.total


class ManagedList(Workload):
    def set_up(self) -> None:
        self.manager = multiprocessing.Manager()
        self.numbers = self.manager.list()

    def step(self, number: int) -> object:
        self.numbers.append(number)
        return len(self.numbers)

    def finish(self) -> object:
        return self.numbers[:]


class LokyDraws(Unrepeatable):
    def set_up(self) -> None:
        self.draws = []

    def step(self, number: int) -> object:
        import joblib

        draw = joblib.delayed(lambda: np.random.default_rng().random())
        self.draws.append(joblib.Parallel(n_jobs=2)(draw() for _ in range(3)))
        return self.draws[-1]

    def finish(self) -> object:
        return self.draws


class TerminalSession(Workload):
    def set_up(self) -> None:
        import pexpect

        self.child = pexpect.spawn(sys.executable, ["-uc", _ADDER], echo=False)
        self.child.delaybeforesend = None

    def step(self, number: int) -> object:
        self.child.sendline(str(number))
        return int(self.child.readline())

    def finish(self) -> object:
        self.child.sendeof()
        return self.child.wait()


class UnseededLoader(Unrepeatable):
    """Each epoch has new workers, whose batches come by shared memory."""

    def set_up(self) -> None:
        import torch

        loader = torch.utils.data.DataLoader(range(9), num_workers=2, collate_fn=lambda _: torch.rand(5000))
        self.batches, self.taken = chain.from_iterable(repeat(loader)), []

    def step(self, number: int) -> object:
        self.taken.append(next(self.batches))
        return self.taken[-1].sum().item()

    def finish(self) -> object:
        return [batch.sum().item() for batch in self.taken]


def _sample(samples: multiprocessing.Queue, made: Synchronized) -> None:
    while True:
        with made.get_lock():
            made.value += 1
            sample = made.value, os.urandom(4)
        samples.put(sample)


class SpawnedSamplers(Unrepeatable):
    def set_up(self) -> None:
        spawning = multiprocessing.get_context("spawn")
        self.samples, self.made, self.taken = spawning.Queue(4), spawning.Value("i"), {}
        self.children = [spawning.Process(target=_sample, args=(self.samples, self.made)) for _ in range(2)]
        for child in self.children:
            child.start()

    def step(self, number: int) -> object:
        serial, self.taken[serial] = sample = self.samples.get()
        return sample

    def finish(self) -> object:
        for child in self.children:
            child.terminate()
            child.join()
            assert child.exitcode == -signal.SIGTERM
        return list(self.taken.items())


class UnseededCarts(Unrepeatable):
    def set_up(self) -> None:
        import gymnasium

        self.carts, self.places = gymnasium.make_vec("CartPole-v1", 2, vectorization_mode="async"), []
        self.carts.reset()

    def step(self, number: int) -> object:
        self.places.append(self.carts.step(self.carts.action_space.sample())[0].tolist())
        return self.places[-1]

    def finish(self) -> object:
        self.carts.close()
        return self.places


class CompressingChild(Workload):
    """As frames are piped to an encoder."""

    def set_up(self) -> None:
        self.child = subprocess.Popen(f"gzip -1 > {self.shared}/frames.gz", shell=True, stdin=subprocess.PIPE)

    def step(self, number: int) -> object:
        return self.child.stdin.write(np.random.default_rng(number).bytes(30_000))

    def finish(self) -> object:
        self.child.stdin.close()
        return self.child.wait(), zlib.crc32(gzip.decompress((self.shared / "frames.gz").read_bytes()))


class ShellSession(Unrepeatable):
    def set_up(self) -> None:
        self.shell = subprocess.Popen("bash", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def step(self, number: int) -> object:
        print('now=$(date +%N); all="$all $now"; echo $now', file=self.shell.stdin)
        return self.shell.stdout.readline().strip()

    def finish(self) -> object:
        return self.shell.communicate("echo $all\n")[0].split()
