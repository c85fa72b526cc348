# Bug F353: fixed.
"""With no failure, a task binds a Unix socket to a path that ends in NUL, as one from C may. That raised."""

import socket
from tools.tallies import *


@ray.remote
def listen():
    socket.socket(socket.AF_UNIX).bind(DIR + "/socket" + ("" if CONTROL else "\0"))
    return "ok"


def main():
    start()
    return differs(answer(listen.remote()), "ok")


run(main)
