"""Counts what common operations cost in network round trips. It needs root, for a network of its own.

Each node is reached through a proxy that delays every byte, so a round trip dwarfs the work.
"""

import argparse
import asyncio
import functools
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import upwell
from chaos.testbed import sandbox
from chaos.testbed.sandbox import sh
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

HOST, FIRST_PORT, FIRST_PROXY_PORT = "127.0.0.1", 7733, 8733
CHUNK_BYTES = 4 << 20
SETTLING_S = 5
WARM_UPS, SAMPLES = 10, 15
LINKS = CHILDREN = QUEUED_CALLS = 20
MEDIUM_BYTES = 200_000


async def delay(source: asyncio.StreamReader, sink: asyncio.StreamWriter, delay_s: float) -> None:
    loop = asyncio.get_running_loop()
    try:
        while chunk := await source.read(CHUNK_BYTES):
            loop.call_later(delay_s, sink.write, chunk)
    finally:
        loop.call_later(delay_s, sink.close)


def run_proxies(nodes: int, round_trip_s: float) -> None:
    async def connect(port: int, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        try:
            from_node, to_node = await asyncio.open_connection(HOST, port, limit=CHUNK_BYTES)
            await asyncio.gather(
                delay(from_client, to_node, round_trip_s / 2), delay(from_node, to_client, round_trip_s / 2)
            )
        except ConnectionError:
            to_client.close()

    async def serve() -> None:
        for number in range(nodes):
            handler = functools.partial(connect, FIRST_PORT + number)
            await asyncio.start_server(handler, HOST, FIRST_PROXY_PORT + number, limit=CHUNK_BYTES)
        await asyncio.Future()

    asyncio.run(serve())


def start_nodes(nodes: int, folder: Path) -> Iterator[subprocess.Popen]:
    key = folder / "key"
    key.touch(0o600)
    key.write_text(os.urandom(32).hex())
    os.environ["UPWELL_KEY_FILE"] = str(key)
    for number in range(nodes):
        flags = [
            *("--cpus=2", f"--dir={folder / str(number)}", f"--machine=m{number}", f"--key-file={key}"),
            *(f"--listen={HOST}:{FIRST_PORT + number}", f"--advertise={HOST}:{FIRST_PROXY_PORT + number}"),
            *([f"--join={HOST}:{FIRST_PROXY_PORT}"] if number else []),
        ]
        yield subprocess.Popen([sys.executable, "-m", "upwell", "node", *flags], stdout=subprocess.DEVNULL)
        # Copysets form in the order of joining, so the last nodes keep no copies for the first.
        time.sleep(0.5)
    time.sleep(SETTLING_S)


@upwell.remote
def echo(value):
    return value


@upwell.remote(deterministic=True)
def zeros(size):
    return bytes(size)


@upwell.remote
def finished_children():
    with upwell.batch():
        children = [echo.remote(number) for number in range(CHILDREN)]
    upwell.get(children)
    return children


@upwell.remote(num_cpus=0)
class Server:
    def exchange(self, _request=None, reply_bytes=0):
        return os.urandom(reply_bytes)


def on(node: str, target):
    return target.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=False))


def chain(stages: list, value):
    with upwell.batch():
        for link in range(LINKS):
            value = stages[link % len(stages)].remote(value)
    return upwell.get(value)


def queue_calls(maker, server):
    with upwell.batch():
        values = [maker.remote(MEDIUM_BYTES) for _ in range(QUEUED_CALLS)]
        return upwell.get([server.exchange.remote(value) for value in values])


def operations() -> dict[str, tuple[Callable, int]]:
    """Each with how many times it does what its name says."""
    here = upwell.get_runtime_context().get_node_id()
    far = [node["NodeID"] for node in upwell.nodes() if node["NodeID"] != here][-3:]
    echo_here, echoes_far = on(here, echo), [on(node, echo) for node in far]
    server, new_server, parent = on(far[0], Server).remote(), on(far[1], Server), on(far[0], finished_children)
    medium, large, get = os.urandom(MEDIUM_BYTES), os.urandom(1 << 20), upwell.get
    return {
        "task here": (lambda: get(echo_here.remote(1)), 1),
        "task elsewhere": (lambda: get(echoes_far[0].remote(1)), 1),
        "call elsewhere": (lambda: get(server.exchange.remote()), 1),
        "the same, 200 kB argument": (lambda: get(server.exchange.remote(medium)), 1),
        "the same, 200 kB reply": (lambda: get(server.exchange.remote(reply_bytes=MEDIUM_BYTES)), 1),
        "20 queued calls, 200 kB each from a third node": (lambda: queue_calls(on(far[1], zeros), server), 1),
        "new actor elsewhere, and a call": (lambda: get(new_server.remote().exchange.remote()), 1),
        "put of 1 MB": (lambda: upwell.put(large), 1),
        "link of a chain here": (lambda: chain([echo_here], 1), LINKS),
        "the same, 200 kB": (lambda: chain([echo_here], medium), LINKS),
        "link of a chain that hops": (lambda: chain(echoes_far, 1), LINKS),
        "parent elsewhere, then each of 20 children": (lambda: [get(it) for it in get(parent.remote())], 1),
    }


def median_s(operation: Callable) -> float:
    times_s = []
    for _ in range(WARM_UPS + SAMPLES):
        begin_s = time.perf_counter()
        operation()
        times_s.append(time.perf_counter() - begin_s)
    return statistics.median(times_s[WARM_UPS:])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.round_trips", description=__doc__)
    parser.add_argument("--nodes", type=int, default=4, help="at least 4, the default")
    parser.add_argument("--round-trip-ms", type=float, default=20, help="default: 20")
    parser.add_argument("--only", default="", metavar="TEXT", help="the rows whose names have this in them")
    options = parser.parse_args()
    sandbox.enter("benchmarks.round_trips")
    sh("ip", "link", "set", "lo", "up")
    round_trip_s = options.round_trip_ms / 1000
    multiprocessing.Process(target=run_proxies, args=(options.nodes, round_trip_s), daemon=True).start()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        nodes = list(start_nodes(options.nodes, Path(folder)))
        try:
            upwell.init(address=f"{HOST}:{FIRST_PROXY_PORT}")
            for name, (operation, count) in operations().items():
                if options.only not in name:
                    continue
                print(f"{median_s(operation) / count / round_trip_s:5.1f}  {name}", flush=True)
            upwell.shutdown()
        finally:
            for node in nodes:
                node.kill()
                node.wait()


if __name__ == "__main__":
    main()
