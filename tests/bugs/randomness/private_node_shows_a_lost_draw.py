# Bug R3200: fixed.
"""On a private node, tasks each draw a key and show it. Their workers are then killed. Right: each returns that key."""

import contextlib
import ctypes
import io
import re
import socket
import threading
import uuid

from harness import *

WAYS = "print", "stderr", "send", "native_send"


@ray.remote(num_cpus=0)
def show(way, port, over):
    connection = socket.create_connection(("127.0.0.1", port))
    descriptor = connection.fileno() if way == "native_send" else 2
    line = f"<{way} {os.getpid()} {(key := uuid.uuid4().hex)}>\n"
    if way == "print":
        print(line)
    elif way == "send":
        connection.sendall(line.encode())
    else:
        ctypes.CDLL(None).write(descriptor, line.encode(), len(line))
    ray.get(over)
    return key


@ray.remote(num_cpus=0)
def await_file(path):
    with ray.unrecorded(saves=False):
        until(Path(path).exists)


def main():
    ray.init(address="local")
    listener, flag, output = socket.create_server(("127.0.0.1", 0)), f"{new_scratch()}/over", io.StringIO()

    def serve():
        while connection := listener.accept()[0]:
            threading.Thread(target=output.writelines, args=[connection.makefile()], daemon=True).start()

    def shown():
        return re.findall(r"<(\w+) (\d+) (\w{32})>", output.getvalue())

    threading.Thread(target=serve, daemon=True).start()
    with contextlib.redirect_stdout(output), contextlib.redirect_stderr(output):
        over = [await_file.remote(flag)]
        refs = [show.remote(way, listener.getsockname()[1], over) for way in WAYS]
        assert until(lambda: len(shown()) == len(WAYS))
        for _, pid, _ in () if CONTROL else shown():
            os.kill(int(pid), signal.SIGKILL)
        Path(flag).touch()
        keys = dict(zip(WAYS, get(refs), strict=True))
    return differs(sorted({way for way, _, key in shown() if key != keys[way]}), [])


run(main)
