"""What interception costs one step of each of some libraries, in an actor, as processor time.

    python -m benchmarks.net_cost

Each is timed with interception and without it.
"""

import argparse
import asyncio
import ctypes
import json
import os
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable

import upwell

Step = Callable[[], object]
MANNERS = "without", "with"
ROUNDS, ROUND_S = 9, 0.05


def harmless_call(_folder: str) -> Step:
    return os.getuid


def call_on_a_file(_folder: str) -> Step:
    access = ctypes.CDLL(None).access
    return lambda: access(b"/usr", 0)


def native_clock(_folder: str) -> Step:
    read, now = ctypes.CDLL(None).clock_gettime, (ctypes.c_long * 2)()
    return lambda: read(time.CLOCK_MONOTONIC, now)


def threads_clock(_folder: str) -> Step:
    return time.thread_time.__wrapped__  # type: ignore[attr-defined,no-any-return]


def numpy(_folder: str) -> Step:
    import numpy as np

    matrix = np.ones((100, 100))
    return lambda: (matrix @ matrix).sum()


def torch(_folder: str) -> Step:
    import torch

    model = torch.nn.Sequential(torch.nn.Linear(256, 256), torch.nn.ReLU(), torch.nn.Linear(256, 256))
    optimizer = torch.optim.Adam(model.parameters())
    return lambda: (model(torch.ones(64, 256)).sum().backward(), optimizer.step())


def _environment(name: str) -> Step:
    import gymnasium

    (environment := gymnasium.make(name)).reset()
    action = environment.action_space.sample()
    return lambda: any(environment.step(action)[2:4]) and environment.reset()


def cart_pole(_folder: str) -> Step:
    return _environment("CartPole-v1")


def half_cheetah(_folder: str) -> Step:
    return _environment("HalfCheetah-v5")


def h5py(folder: str) -> Step:
    import h5py

    def step() -> None:
        with h5py.File(f"{folder}/data.h5", "w") as file:
            file["numbers"] = list(range(100))

    return step


def sqlite(folder: str) -> Step:
    with upwell.unrecorded(saves=False):
        (database := sqlite3.connect(f"{folder}/data.db")).execute("create table rows (number)")
    return upwell.unrecorded(saves=False)(lambda: (database.execute("insert into rows values (1)"), database.commit()))


def asyncio_over_tcp(_folder: str) -> Step:
    async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while line := await reader.readline():
            writer.write(line)

    async def connect() -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        server = await asyncio.start_server(echo, "127.0.0.1")
        return await asyncio.open_connection(*server.sockets[0].getsockname())

    async def exchange() -> None:
        for _ in range(10):
            writer.write(b"line\n")
            await reader.readline()

    with upwell.unrecorded(saves=False):
        reader, writer = (loop := asyncio.new_event_loop()).run_until_complete(connect())
    return upwell.unrecorded(saves=False)(lambda: loop.run_until_complete(exchange()))


CASES = (
    *(harmless_call, call_on_a_file, native_clock, threads_clock, numpy, torch, cart_pole, half_cheetah),
    *(h5py, sqlite, asyncio_over_tcp),
)


@upwell.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
class Timer:
    def step_us(self, case: Callable[[str], Step], folder: str) -> float:
        step, now, rounds = case(folder), threads_clock(folder), []
        count = 1
        while len(rounds) < ROUNDS:
            began_s = now()
            for _ in range(count):
                step()
            if (took_s := now() - began_s) < ROUND_S and not rounds:  # type: ignore[operator]
                count *= 2
            else:
                rounds.append(took_s / count * 1e6)
        return statistics.median(rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=MANNERS, help=argparse.SUPPRESS)
    if only := parser.parse_args().only:
        if only == "without":
            os.environ["UPWELL_NET"] = "off"
        with upwell.init(num_cpus=1), tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            return print(json.dumps([upwell.get(Timer.remote().step_us.remote(case, folder)) for case in CASES]))
    command = [sys.executable, "-m", "benchmarks.net_cost", "--only"]
    runs = (subprocess.run([*command, it], check=True, capture_output=True).stdout for it in MANNERS)
    print(f"{'µs a step':20}{'no net':>10}{'net':>10}")
    for case, *times_us in zip(CASES, *map(json.loads, runs), strict=True):
        print(f"{case.__name__:20}" + "".join(f"{it:10.2f}" for it in times_us))


if __name__ == "__main__":
    main()
