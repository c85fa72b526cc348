# Bug R8: fixed.
"""Each of some actors hands out tokens that a C library drew, or it drew under `unrecorded`, or that are addresses.
After the deaths of a node and of their workers they are dead for good. They should have the tokens that they gave."""

import _ssl
import ctypes
import secrets
import threading

from tools.tallies import *


class Sessions:
    def __init__(self):
        self.tokens = []

    def open(self):
        self.tokens.append(self.draw())
        return self.tokens[-1]

    def all(self):
        return self.tokens


class OpenSsl(Sessions):
    def draw(self):
        return _ssl.RAND_bytes(8)


class Kernel(Sessions):
    def draw(self):
        ctypes.CDLL(None).getrandom(token := ctypes.create_string_buffer(8), 8, 0)
        return token.raw


class Secret(Sessions):
    def draw(self):
        with ray.unrecorded():
            return secrets.token_hex()


class Repr(Sessions):
    def draw(self):
        return f"opened by {self} for {object()}"


class Address(Sessions):
    def draw(self):
        return id(self.tokens)


class Async(Sessions):
    async def open(self):
        self.tokens.append(repr(object()))
        return self.tokens[-1]


@ray.remote(num_cpus=0)
class Busy:
    """It can have neither an image nor a pickle with a reply."""

    def __init__(self):
        self.count = 0
        threading.Thread(target=time.sleep, args=[600], daemon=True).start()

    def add(self):
        self.count += 1
        return self.count, repr(self)


def main():
    start()
    get((busy := Busy.remote()).add.remote())
    actors = [ray.remote(num_cpus=0)(cls).remote() for cls in Sessions.__subclasses__()]
    rounds = [get([actor.open.remote() for actor in actors]) for _ in range(3)]
    kill(node_of("actors", "OpenSsl"))
    rounds += [answer([actor.open.remote() for actor in actors]) for _ in range(2)]
    for actor in () if CONTROL else [*actors, busy]:
        ray.kill(actor, no_restart=False)
    kept = [answer(actor.all.remote()) for actor in actors]
    are_kept = [[tokens[place] for tokens in rounds] == own for place, own in enumerate(kept)]
    return differs((are_kept, answer(busy.add.remote())[0]), ([True] * len(actors), 2))


run(main)
