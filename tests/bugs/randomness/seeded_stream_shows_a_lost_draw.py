# Bug B6700: fixed.
"""A task or a call draws from a global generator that has its seed, shows the number, and its worker dies. The recovery
gave the generator a new seed, and showed and returned another number. Right: it returns the only one that was shown."""

import contextlib
import io
import itertools
import mmap
import random
import re
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import *
from tools.pauses import *


def open_channel(channel, place, address):
    if channel == "connection":
        return socket.create_connection(address).sendall
    if channel == "map":
        with open(place / "map", "r+b") as file:
            return mmap.mmap(file.fileno(), 0).write
    return (lambda line: print(line.decode(), end="")) if channel == "print" else functools.partial(os.write, 1)


def draw_and_show(channel, library, place, address):
    draw = random.random if library == "random" else np.random.rand
    ray.put("ahead of any input")
    show = open_channel(channel, place, address)
    draw()
    ray.get(ray.put(0))
    show(f"{place.name} drew {(number := draw())}\n".encode())
    Pause(place)()
    return str(number)


@ray.remote(num_cpus=0)
class Sampler:
    def draw_and_show(self, *args):
        return draw_and_show(*args)

    def draw_and_print(self, place):
        """Its first call has put the seed in."""
        number = random.random()
        if place:
            print(f"{place.name} drew {number}")
            Pause(place)()
        return str(number)


def listen(server, heard):
    while True:
        threading.Thread(target=heard.extend, args=[server.accept()[0].makefile()], daemon=True).start()


def main():
    def shown(place):
        text = "".join([printed.getvalue(), *heard, (place / "map").read_text()])
        return set(re.findall(rf"{place.name} drew (\S+)", text))

    def attempt(host, channel, library):
        (place := folder(f"{host}-{channel}-{library}")).joinpath("map").write_bytes(bytes(99))
        if host == "second":
            get((sampler := Sampler.remote()).draw_and_print.remote(None))
            ref = sampler.draw_and_print.remote(place)
        else:
            step = ray.remote(draw_and_show) if host == "task" else Sampler.remote().draw_and_show
            ref = step.remote(channel, library, place, server.getsockname())
        first = until(lambda: shown(place))
        Pause(place).kill_worker()
        return place, first, outcome(ref)

    start()
    server, heard = socket.create_server(("127.0.0.1", 0)), []
    threading.Thread(target=listen, args=[server, heard], daemon=True).start()
    cases = itertools.product(("task", "call"), ("print", "descriptor", "connection", "map"), ("random", "numpy"))
    with contextlib.redirect_stdout(io.StringIO()) as printed, ThreadPoolExecutor(4) as pool:
        outcomes = list(pool.map(lambda case: attempt(*case), [*cases, ("second", "print", "random")]))
        time.sleep(1)
    wrong = [(it.name, first, shown(it), got) for it, first, got in outcomes if not first == shown(it) == {got}]
    return differs("wrong", wrong, [])


run(main)
