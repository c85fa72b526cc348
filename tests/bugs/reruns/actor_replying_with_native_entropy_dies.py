# Bug R8: open.
"""An actor hands out tokens that a C library drew. After a node kill it is dead for good. It should come back with the
20 tokens that it had handed out."""

import _ssl

from _tools import *


@ray.remote
class Sessions:
    def __init__(self):
        self.tokens = []

    def open(self):
        self.tokens.append(_ssl.RAND_bytes(8))
        return self.tokens[-1]

    def count(self, tokens):
        return len(set(self.tokens) & set(tokens))


def main():
    start()
    sessions = Sessions.remote()
    node = node_of("actors", "Sessions")
    tokens = [get(sessions.open.remote()) for _ in range(20)]
    kill(node)
    return differs(answer(sessions.count.remote(tokens)), 20)


run(main)
