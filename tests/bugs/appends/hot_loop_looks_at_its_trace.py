# Bug F3400: fixed.
"""A task appends to a trace in a hot loop, beside another, and then looks at it in one way after another. It does so on
a cluster, where it is then killed and replayed, and on a private node. Right: each look finds the last line."""

import ctypes
import mmap
import socket
import threading

from harness import *
from tools.pauses import *

LINES, LINE_BYTES = 200, 16


@ray.remote(num_cpus=0)
def read_elsewhere(path):
    return Path(path).read_bytes()


def read_natively(path):
    libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(1 << 20)
    count = libc.read(libc.open(os.fsencode(path), os.O_RDONLY), buffer, len(buffer))
    return buffer.raw[:count]


def look(way, path, descriptor, kept, connection):
    match way:
        case "read":
            return Path(path).read_bytes()
        case "kept":
            return os.pread(kept, 1 << 20, 0)
        case "size" | "status":
            return os.pread(kept, os.path.getsize(path) if way == "size" else os.fstat(descriptor).st_size, 0)
        case "position":
            return os.pread(kept, LINE_BYTES, os.lseek(descriptor, 0, os.SEEK_CUR) - LINE_BYTES)
        case "unrecorded":
            with ray.unrecorded(saves=False):
                return os.pread(kept, os.fstat(descriptor).st_size, 0)
        case "map":
            return mmap.mmap(kept, 0, access=mmap.ACCESS_READ)[:]
        case "native":
            return read_natively(path)
        case "command":
            return subprocess.check_output(["cat", path])
        case "child":
            return ray.get(read_elsewhere.remote(path))
        case "server":
            connection.sendall(f"{path}\n".encode())
            return last_line(way) * (connection.recv(1) == b"y")


def last_line(way):
    return f"{way:>11} {LINES - 1:3}\n".encode()


@ray.remote(num_cpus=0, max_calls=1)
def trace(way, path, server, mark):
    descriptor, kept = os.open(path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDONLY)
    connection = way == "server" and socket.create_connection(server)
    for number in range(LINES):
        os.write(descriptor, f"{way:>11} {number:3}\n".encode())
    is_found = last_line(way) in look(way, path, descriptor, kept, connection)
    with ray.unrecorded(saves=False), contextlib.suppress(FileExistsError):
        if mark and is_found and not connection:
            os.symlink("killed", mark)
            os.kill(os.getpid(), signal.SIGKILL)
    return is_found


def answer(listener):
    while connection := listener.accept()[0]:
        text = Path(connection.makefile().readline().strip()).read_bytes()
        connection.sendall(b"y" if last_line("server") in text else b"n")


def missed(name, *, is_killed):
    ways = "read kept size status position unrecorded map native command child server".split()
    (path := (place := folder(name)) / "trace").touch()
    threading.Thread(target=answer, args=[listener := socket.create_server(("127.0.0.1", 0))], daemon=True).start()
    found = get([trace.remote(way, str(path), listener.getsockname(), is_killed and place / way) for way in ways], 90)
    lines = path.read_text().splitlines()
    is_whole = len(lines) == len(set(lines)) == LINES * len(ways)
    return [way for way, is_found in zip(ways, found, strict=True) if not is_found], is_whole


def main():
    start()
    on_cluster = missed("cluster", is_killed=True)
    ray.shutdown()
    ray.init(address="local")
    return differs("missed", [on_cluster, missed("private", is_killed=False)], [([], True)] * 2)


run(main)
