# Bug R3201: fixed.
"""Tasks and actors each draw a key and show it, by one channel each. Their node then dies. Right: each returns the key
that it has shown, and never shows another.
"""

import contextlib
import ctypes
import http.client
import io
import re
import socket
import threading
import uuid

from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

SHOWN = re.compile(r"<(\w+):(\w{32})>")


def draw_natively():
    ctypes.CDLL(None).getrandom(buffer := ctypes.create_string_buffer(16), 16, 0)
    return buffer.raw.hex()


def open_channel(name, port):
    """Returns what shows a line."""
    libc = ctypes.CDLL(None)
    match name:
        case "print" | "native_draw" | "thread":
            return lambda line: print(line, end="")
        case "print_with_snapshots":
            draw_natively()
            ray.put(0)
            return lambda line: print(line, end="")
        case "stderr":
            return lambda line: os.write(2, line.encode())
        case "stderr_in_parts":
            return lambda line: os.writev(2, [line.encode()])
        case "native_draw_and_print":
            return lambda line: libc.write(1, line.encode(), len(line))
        case "pipe":
            child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, bufsize=0)
            return lambda line: child.stdin.write(line.encode())
        case "query":
            (client := http.client.HTTPConnection("127.0.0.1", port)).connect()
            return lambda line: client.request("GET", f"/{line.strip()}")
    connection = socket.create_connection(("127.0.0.1", port))
    match name:
        case "unrecorded":
            return ray.unrecorded(saves=False)(lambda line: connection.sendall(line.encode()))
        case "makefile":
            file = connection.makefile("w")
            return lambda line: (file.write(line), file.flush())
        case "sendmsg" | "thread_sends":
            return lambda line: connection.sendmsg([line.encode()])


def show(name, port, over):
    channel = open_channel(name, port)
    key = draw_natively() if name.startswith("native_draw") else uuid.uuid4().hex
    with contextlib.suppress(ConnectionError):  # A connection dies with its machine.
        channel(f"<{name}:{key}>\n")
    ray.get(over)
    return key


@ray.remote(num_cpus=0)
def await_file(path):
    with ray.unrecorded(saves=False):
        while not os.path.exists(path):
            time.sleep(0.05)


@ray.remote(num_cpus=0)
class Shower:
    def begin(self, *arguments):
        self.keys, self.go = [], threading.Event()
        self.thread = threading.Thread(
            target=lambda: self.go.wait() and time.sleep(0.5) or self.keys.append(show(*arguments))
        )
        self.thread.start()
        self.go.set()

    def key(self):
        self.thread.join()
        return self.keys[0]


def main():
    start()
    listener, flag = socket.create_server(("127.0.0.1", 0)), f"{new_scratch()}/over"
    port, output = listener.getsockname()[1], io.StringIO()

    def hear(connection):
        while data := connection.recv(4096):
            output.write(data.decode())

    def serve():
        while True:
            threading.Thread(target=hear, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    own = ray.get_runtime_context().get_node_id()
    victim = next(it["NodeID"] for it in ray.nodes() if it["NodeID"] != own)
    there = {"scheduling_strategy": NodeAffinitySchedulingStrategy(victim, soft=True)}
    over = [await_file.options(scheduling_strategy=NodeAffinitySchedulingStrategy(own, soft=False)).remote(flag)]
    names = ["print", "print_with_snapshots", "stderr", "stderr_in_parts", "native_draw", "native_draw_and_print"]
    names += ["pipe", "query", "unrecorded", "makefile", "sendmsg"]
    with contextlib.redirect_stdout(output), contextlib.redirect_stderr(output):
        refs = {name: ray.remote(num_cpus=0, **there)(show).remote(name, port, over) for name in names}
        actors = {name: Shower.options(**there).remote() for name in ("thread", "thread_sends")}
        get([actor.begin.remote(name, port, over) for name, actor in actors.items()])
        assert until(lambda: len(dict(SHOWN.findall(output.getvalue()))) == len(refs) + len(actors)), output.getvalue()
        kill(victim)
        Path(flag).touch()
        refs |= {name: actor.key.remote() for name, actor in actors.items()}
        keys = dict(zip(refs, get(list(refs.values())), strict=True))
    lost = {name for name, key in SHOWN.findall(output.getvalue()) if key != keys[name]}
    return differs(sorted(lost), [])


run(main)
