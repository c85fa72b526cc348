# Bug K1408: fixed.
"""An actor asks for pickles, can have none, and replies with a native draw. Nothing covered that reply, so it died with
its node."""

import ctypes

from harness import *


@ray.remote(checkpoint="pickle")
class Tokens:
    def __init__(self):
        self.given = []

    def draw(self):
        buffer = ctypes.create_string_buffer(8)
        ctypes.CDLL(None).getrandom(buffer, 8, 0)
        self.given.append(buffer.raw.hex())
        return self.given[-1]

    def all(self):
        return self.given


def main():
    start()
    tokens = Tokens.remote()
    given = [get(tokens.draw.remote()) for _ in range(5)]
    kill(node_of("actors", "Tokens"))
    try:
        return get(tokens.all.remote()) != given
    except ray.exceptions.RayActorError as error:
        print(error)
        return True


run(main)
