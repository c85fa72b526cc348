"""Which calls of a real worker need their process saved, and that those which do come back right."""

import ctypes
import os
import subprocess
import sys

import numpy as np
import pytest

import upwell
from support import PATIENCE_S
from upwell._native import Nondeterminism

SYS_WRITE, SYS_OPEN = 1, 2


def with_numpy(_folder):
    generator = np.random.default_rng()
    return lambda: np.linalg.svd(generator.normal(size=(200, 200)) @ np.random.rand(200, 200))


def with_gymnasium(name):
    def make(_folder):
        import gymnasium

        (environment := gymnasium.make(name)).reset()
        return lambda: any(environment.step(environment.action_space.sample())[2:4]) and environment.reset()

    make.__name__ = name
    return make


def with_torch(_folder):
    import torch

    model = torch.nn.Sequential(torch.nn.Conv1d(4, 8, 3), torch.nn.Flatten(), torch.nn.Linear(48, 1))
    optimizer = torch.optim.Adam(model.parameters())
    return lambda: (model(torch.randn(32, 4, 8)).square().mean().backward(), optimizer.step())


def with_jax(_folder):
    import jax

    square = jax.jit(lambda it: it @ it)
    step = lambda: float(square(jax.numpy.ones((256, 256))).sum())  # noqa: E731
    step()
    return step


def with_recorded_files(folder):
    def step():
        print("a line")
        with open(folder / "log", "a") as log:
            log.write(os.urandom(4).hex())
        np.save(folder / "array.npy", np.arange(100))
        return np.load(folder / "array.npy"), os.listdir(folder), subprocess.run(["true"])

    return step


@upwell.remote
class Stepper:
    def __init__(self, make, folder):
        self._step = make(folder)

    def step(self):
        self._step()

    def noted(self):
        return Nondeterminism.cause()

    def has_output_snapshots(self):
        from upwell._core.process import process

        return bool(process.actor._stage.snapshots.output_snapshots.ident)

    def has_interception(self):
        return Nondeterminism.has_interception()


@pytest.mark.parametrize(
    "make",
    [with_numpy, with_gymnasium("CartPole-v1"), with_gymnasium("HalfCheetah-v5"), with_torch, with_recorded_files],
)
def test_ordinary_steps_are_left_to_a_replay(testbed, folder, make):
    stepper = Stepper.remote(make, folder)
    before = upwell.get(stepper.noted.remote())
    upwell.get([stepper.step.remote() for _ in range(50)])
    assert upwell.get(stepper.noted.remote()) == before and upwell.get(stepper.has_interception.remote())


@pytest.mark.parametrize("make", [with_numpy, with_gymnasium("HalfCheetah-v5"), with_torch, with_jax])
def test_the_threads_that_only_compute_and_those_of_a_constructor_call_for_no_output_snapshots(testbed, folder, make):
    stepper = Stepper.options(runtime_env={"env_vars": {"OMP_NUM_THREADS": "2"}}).remote(make, folder)
    upwell.get([stepper.step.remote() for _ in range(10)])
    assert not upwell.get(stepper.has_output_snapshots.remote())


def test_no_worker_of_the_main_job_does_anything_that_is_noted(tmp_path):
    job = [sys.executable, "-m", "benchmarks.training", "--nodes=3", "--cpus=2", "--simulators=2", "--seconds=3"]
    variables, root = os.environ | {"UPWELL_TRACE_NOISE": str(tmp_path)}, __file__.rpartition("/tests/")[0]
    done = subprocess.run(job, env=variables, cwd=root, capture_output=True, text=True, timeout=2 * PATIENCE_S)
    assert "RIGHT" in done.stdout, done.stdout + done.stderr
    traces = [trace.read_text().splitlines() for trace in tmp_path.iterdir()]
    # A slow run lasts until routine snapshots are due, and the benchmark's own thread may be in the way of one.
    assert traces and [line for trace in traces for line in trace if not line.endswith("(_serve)")] == []


@upwell.remote
class Diary:
    def __init__(self, library):
        self.native, self.entries = ctypes.CDLL(library), []
        self.native.raw.argtypes = ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_long

    def add(self, make, *arguments):
        self.entries.append(make(self.native, *arguments))
        return self.entries[-1]

    def all(self):
        return self.entries


def draws_by_a_bare_call(native):
    return native.draw()


def draws_in_its_own_thread(native):
    return native.draw_in_thread()


def races_in_its_own_threads(native):
    return native.race()


def reads_a_gauge(_native):
    with open("/proc/self/stat") as status:
        return status.read()


def works_from_an_id(_native):
    return id(bytearray(1 << 10)) % 1_000_003


@pytest.mark.parametrize(
    "make", [draws_by_a_bare_call, draws_in_its_own_thread, races_in_its_own_threads, reads_a_gauge, works_from_an_id]
)
def test_a_reply_that_no_replay_would_repeat_survives(testbed, library, make):
    diary = Diary.remote(library)
    entries = upwell.get([diary.add.remote(make) for _ in range(3)])
    testbed.kill_node_of("Diary")
    assert upwell.get(diary.all.remote(), timeout=40) == entries


def test_interception_is_there_again_after_each_restore(testbed, library, folder):
    def append(native, line):
        file = native.raw(SYS_OPEN, bytes(folder / "lines"), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        native.raw(SYS_WRITE, file, line, len(line))
        os.close(file)
        return native.mix_all_clocks()

    diary, entries = Diary.remote(library), []
    for line in b"a", b"b", b"c":
        entries += upwell.get([diary.add.remote(append, line), diary.add.remote(lambda it: it.mix_all_clocks())])
        testbed.kill_worker_of("Diary")
    assert upwell.get(diary.all.remote(), timeout=40) == entries and (folder / "lines").read_bytes() == b"abc"
