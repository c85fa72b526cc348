# Bug K51: fixed.
"""An async actor reads a bare socket, which is not recorded, so its replays go other ways. Calls that had come one
after the other beside a cancelled one ran side by side. A call missed its wake-up, and held the next back for 30 s.
And a second death ended the actor. It should come back as it was, at once, each time."""

import asyncio
import itertools
import socket
import threading

from harness import *
from tools.checkpoints import *

ADDRESS = "127.0.0.1", 2121


@ray.remote(concurrency_groups={"other": 1})
class Meter:
    def __init__(self):
        self.readings, self.pulsed = [], asyncio.Event()

    async def read(self, number):
        with socket.create_connection(ADDRESS) as link:
            link.sendall(b"%d" % number)
            link.setblocking(False)
            while (reply := await asyncio.get_running_loop().sock_recv(link, 1)) == b".":
                pass
        self.readings.append(int(reply))

    async def wait(self):
        await asyncio.Event().wait()

    async def watch(self):
        await self.read(2)
        await self.pulsed.wait()
        self.readings.append("woken")

    async def pulse(self):
        self.pulsed.set()
        self.pulsed.clear()

    @ray.method(concurrency_group="other")
    async def note(self):
        self.readings.append("noted")

    async def tell(self):
        return self.readings


def serve(server, is_watching):
    def reply(client):
        with client:
            number = client.recv(1)
            dots = next(counts[number]) % 2 * (5 if number in b"02" else 0)  # In every other run, some are slow.
            for byte in [b"."] * dots + [number]:
                time.sleep(0.05)
                client.sendall(byte)
            if number == b"2":
                client.recv(1)  # The actor hangs up, and next awaits the pulse.
                is_watching.set()

    counts = {b"%d" % number: itertools.count() for number in range(3)}
    while True:
        threading.Thread(target=reply, args=server.accept()[:1], daemon=True).start()


def main():
    is_watching = threading.Event()
    threading.Thread(target=serve, args=(socket.create_server(ADDRESS), is_watching), daemon=True).start()
    start(5, 1)
    meter = Meter.remote()
    waiting = meter.wait.remote()
    get(meter.read.remote(0))
    get(meter.note.remote())
    get(meter.read.remote(1))
    ray.cancel(waiting)
    ray.wait([waiting])
    watching = meter.watch.remote()
    assert is_watching.wait(40)
    get([meter.pulse.remote(), watching])
    forever = meter.wait.remote()  # While it runs there is no checkpoint.  # noqa: F841
    answers = []
    for _ in range(2):
        lose("Meter")
        answers.append(answer(meter.tell.remote(), 20))
    return differs(answers, [[0, "noted", 1, 2, "woken"]] * 2)


run(main)
