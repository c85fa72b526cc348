# Bug R22: fixed.
"""A threaded actor's call runs a loop that watches two sockets, and replies with what came from them, in order. In its
replay the other is first, and the actor is dead for good. It should go on."""

import asyncio
import socket

from tools.tallies import *

IS_LATER = f"{DIR}/later"


async def listen():
    loop, heard, pairs = asyncio.get_running_loop(), [], [socket.socketpair(), socket.socketpair()]
    for near, _ in pairs:
        loop.add_reader(near, lambda near=near: heard.append(os.read(near.fileno(), 100)))
    with ray.unrecorded():
        script = "printf b >&$2; printf ac >&$1" if os.path.exists(IS_LATER) else SLOWLY
        far = [far.fileno() for _, far in pairs]
        subprocess.Popen(["bash", "-c", script, "-", *map(str, far)], pass_fds=far)
    await asyncio.sleep(1)
    return heard


SLOWLY = "printf a >&$1; sleep 0.2; printf b >&$2; sleep 0.2; printf c >&$1"


@ray.remote(max_concurrency=2)
class Listener:
    def listen(self):
        return asyncio.run(listen())

    def ping(self):
        return "pong"


def main():
    start()
    listener = Listener.remote()
    get([listener.listen.remote(), listener.listen.remote()])
    Path(IS_LATER).touch()
    kill(node_of("actors", "Listener"))
    return differs(answer(listener.ping.remote(), 15), "pong")


run(main)
