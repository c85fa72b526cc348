"""What a process image costs, for real simulators that a timer interrupts in an endless loop.

    python -m benchmarks.images                      # each subject: capture, restore, and an undisturbed twin
    python -m benchmarks.images capture mujoco DIR   # on one machine
    python -m benchmarks.images restore DIR          # on another, with a copy of DIR

Every form prints a line of JSON for each run, whose `digest` covers all the steps of the loop.
"""

import argparse
import hashlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from upwell import _native

ROOT = Path(__file__).parent.parent
STEPS_AFTER = 100


def plain() -> Iterator[bytes]:
    import random

    generator, seen = random.Random(1), set()
    while True:
        seen ^= {generator.randrange(100_000) for _ in range(100)}
        yield str(len(seen)).encode()


def mujoco() -> Iterator[bytes]:
    """Its `MjSpec` cannot be pickled, and keeps changing."""
    import gymnasium
    import mujoco
    import numpy

    spec = mujoco.MjSpec.from_file(str(Path(gymnasium.__file__).parent / "envs/mujoco/assets/hopper.xml"))
    generator = numpy.random.default_rng(1)
    model = spec.compile()
    data = mujoco.MjData(model)
    while True:
        spec.geoms[-1].friction[0] *= generator.uniform(0.99, 1.01)
        model, data = spec.recompile(model, data)
        for _ in range(50):
            data.ctrl[:] = generator.uniform(-1, 1, model.nu)
            mujoco.mj_step(model, data, 10)
            yield data.qpos.tobytes()


def pybullet() -> Iterator[bytes]:
    import random

    import pybullet
    import pybullet_data

    pybullet.connect(pybullet.DIRECT)
    pybullet.setAdditionalSearchPath(pybullet_data.getDataPath())
    pybullet.setGravity(0, 0, -9.8)
    pybullet.loadURDF("plane.urdf")
    generator, robots = random.Random(1), [pybullet.loadURDF("r2d2.urdf", [0, 0.2 * n, 1 + n]) for n in range(3)]
    while True:
        push = [generator.uniform(-99, 99) for _ in range(3)]
        pybullet.applyExternalForce(generator.choice(robots), -1, push, [0, 0, 0], pybullet.LINK_FRAME)
        pybullet.stepSimulation()
        yield repr([pybullet.getBasePositionAndOrientation(robot) for robot in robots]).encode()


def torch() -> Iterator[bytes]:
    """With a pool of OpenMP threads, which are often running when the timer comes."""
    import torch

    torch.set_num_threads(2)
    torch.manual_seed(1)
    network = torch.nn.Sequential(torch.nn.Linear(256, 512), torch.nn.Tanh(), torch.nn.Linear(512, 1))
    optimizer = torch.optim.Adam(network.parameters())
    while True:
        batch = torch.randn(256, 256)
        loss = (network(batch) - batch[:, :1].sin()).square().mean()
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        yield loss.item().hex().encode()


SUBJECTS = {subject.__name__: subject for subject in (plain, mujoco, pybullet, torch)}


class Run:
    def __init__(self, subject: str, last_step: int | None = None) -> None:
        self.steps, self.digest = SUBJECTS[subject](), hashlib.sha256()
        self.step, self.last_step = 0, last_step
        self.figures: dict[str, object] = {"subject": subject}

    def advance(self) -> None:
        self.digest.update(next(self.steps))
        self.step += 1

    def finish(self) -> None:
        while self.step != self.last_step:
            self.advance()
        print(json.dumps(self.figures | {"steps": self.step, "digest": self.digest.hexdigest()[:16]}), flush=True)


class Capturer:
    """Takes a full image and then a delta, each from a signal handler, while the loop runs on."""

    def __init__(self, run: Run, folder: Path, interval_s: float) -> None:
        self.run, self.folder, self.interval_s = run, folder, interval_s
        self.earlier: list[bytes] = []
        signal.signal(signal.SIGALRM, self.capture)
        signal.setitimer(signal.ITIMER_REAL, interval_s)

    def capture(self, *_: object) -> None:
        name = "delta" if self.earlier else "full"
        if self.earlier:
            self.run.last_step = self.run.step + STEPS_AFTER
        with open(self.folder / name, "wb") as out:
            outcome = _native.capture_image(out.fileno(), earlier=self.earlier)
        if isinstance(outcome, _native.Resumed):
            self.run.figures = {"restore_ms": round((time.monotonic() - float(outcome.note)) * 1e3)}
            return
        written = outcome.wait()
        self.run.figures[name] = {
            "pause_ms": round(outcome.pause_s * 1e3, 1),
            "writer_cpu_ms": round(written.cpu_s * 1e3),
            "memory_mb": round(written.memory_bytes / 1e6, 1),
            "size_mb": round(written.size / 1e6, 2),
        }
        if not self.earlier:
            self.earlier = [written.index]
            signal.setitimer(signal.ITIMER_REAL, self.interval_s)


def capture(subject: str, folder: Path, interval_s: float) -> None:
    run = Run(subject)
    run.advance()
    folder.mkdir(parents=True, exist_ok=True)
    Capturer(run, folder, interval_s)
    run.finish()


def restore(folder: Path) -> None:
    images = [(folder / name).read_bytes() for name in ("delta", "full")]
    _native.restore_image(images, str(time.monotonic()).encode())


def compare(subject: str, folder: Path, interval_s: float) -> tuple[dict, dict, dict]:
    """The run that was captured, the one restored from it, and the twin, each in a process of its own."""

    def run(*arguments: object) -> dict:
        command = [sys.executable, "-m", "benchmarks.images", "--interval-s", interval_s, *arguments]
        output = subprocess.run([*map(str, command)], stdout=subprocess.PIPE, check=True, cwd=ROOT).stdout
        return json.loads(output.splitlines()[-1])

    captured = run("capture", subject, folder)
    return captured, run("restore", folder), run("twin", subject, captured["steps"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--interval-s", type=float, default=2.5)
    parser.add_argument("command", nargs="*")
    options = parser.parse_args()
    os.environ.setdefault("OMP_NUM_THREADS", "1")  # As in a worker.
    match options.command:
        case ["capture", subject, folder]:
            capture(subject, Path(folder), options.interval_s)
        case ["restore", folder]:
            restore(Path(folder))
        case ["twin", subject, steps]:
            Run(subject, int(steps)).finish()
        case subjects:
            for subject in subjects or SUBJECTS:
                captured, restored, twin = compare(subject, ROOT / "build/images" / subject, options.interval_s)
                are_same = captured["digest"] == restored["digest"] == twin["digest"]
                print(json.dumps(captured | restored | {"same_as_twin": are_same}), flush=True)


if __name__ == "__main__":
    main()
