"""What the hosts' network carries when all of them send at once, and a way to cut it."""

import contextlib
import random
import socket
import subprocess
import threading
import time
from collections.abc import Collection, Iterator

from .barrier import Barrier

PORT = 7692
STREAMS = 3
SECONDS = 5
_PIECE = bytes(1 << 18)
_SINK = "upwell-sink"


def capacity_mbit(addresses: list[str], index: int, barrier: Barrier) -> list[float]:
    """What each host received. Each sends to a few others, the same number as send to it."""
    received = [0] * STREAMS
    strides = [random.Random(stream).randrange(1, len(addresses)) for stream in range(STREAMS)]

    def receive(listener: socket.socket, stream: int) -> None:
        with listener.accept()[0] as link:
            while piece := link.recv(len(_PIECE)):
                received[stream] += len(piece) * (time.time() < end_s)

    def send(stride: int) -> None:
        with socket.create_connection((addresses[(index + stride) % len(addresses)], PORT)) as link:
            while time.time() < end_s:
                link.sendall(_PIECE)

    with socket.create_server((addresses[index], PORT)) as listener:
        end_s = barrier.gather(time.time())[0] + SECONDS
        threads = [threading.Thread(target=receive, args=(listener, stream), daemon=True) for stream in range(STREAMS)]
        threads += [threading.Thread(target=send, args=(stride,), daemon=True) for stride in strides]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, end_s + SECONDS - time.time()))
    return barrier.gather(round(sum(received) * 8e-6 / SECONDS))


@contextlib.contextmanager
def silent_towards(addresses: Collection[str]) -> Iterator[None]:
    """What this host sends to them vanishes. A route of the kind `blackhole` would tell the sender. It needs root."""
    setup = [f"link add {_SINK} arp off up type veth", *(f"route add {address} dev {_SINK}" for address in addresses)]
    try:
        subprocess.run(["ip", "-batch", "-"], input="\n".join(setup), text=True, check=True)
        yield
    finally:
        heal()


def heal() -> None:
    """Also after a run that was killed in its partition."""
    if _SINK in dict(socket.if_nameindex()).values():
        subprocess.run(["ip", "link", "delete", _SINK])
