"""A tuner generates C, compiles it in a temporary folder, and loads each library to try it."""

import ctypes
import random
import subprocess
import tempfile
import time
from pathlib import Path

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def tune(ledger):
    for _ in range(60):
        factor = random.randrange(1000)
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "kernel.c").write_text(f"int kernel(int x) {{ return {factor} * x; }}")
            subprocess.check_call(["gcc", "-shared", "-o", "kernel.so", "kernel.c"], cwd=folder)
            result = ctypes.CDLL(f"{folder}/kernel.so").kernel(3)
        time.sleep(0.15)
        ray.get(ledger.add.remote((factor, result)))


def main(trial):
    ledger = Ledger.remote()
    trial.finish(tune.remote(ledger), ledger.size, node_of("tune"), worker_of("tune"), gap=5)
    same("results", [result - 3 * factor for factor, result in trial.get(ledger.read.remote())], [0] * 60)


if __name__ == "__main__":
    run(main)
