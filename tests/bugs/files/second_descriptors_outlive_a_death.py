# Bug F2101: fixed.
"""Actors use a file by a second descriptor, which each has come by in another way. After their machine's death that
stood for a placeholder, so what they wrote was lost, and what they read was stale."""

import ctypes
import fcntl

from tools.moves import *

WAYS = "dup", "dup2", "fcntl", "native", "number", "object"


def second_descriptor(file, way):
    if way == "fcntl":
        return fcntl.fcntl(file, fcntl.F_DUPFD)
    if way == "dup2":
        return os.dup2(file.fileno(), 1)
    return {"native": ctypes.CDLL(None).dup, "number": int}.get(way, os.dup)(file.fileno())


@ray.remote
class User:
    def __init__(self, mode):
        self.descriptors, self.files = {}, []
        for way in WAYS:
            file = open(f"{SHARED}/{mode}-{way}", mode)
            self.descriptors[way] = second_descriptor(file, way)
            if way == "object":
                self.object = os.fdopen(self.descriptors[way], mode, buffering=0)
            self.files.append(file) if way == "number" else file.close()

    def write(self, data):
        for way in WAYS[:2]:
            os.write(self.descriptors[way], data)
        for way in WAYS[2:-1]:
            ctypes.CDLL(None).write(self.descriptors[way], data, 1)
        self.object.write(data)

    def read(self):
        buffers = {way: ctypes.create_string_buffer(2) for way in WAYS[2:-1]}
        for way, buffer in buffers.items():
            ctypes.CDLL(None).read(self.descriptors[way], buffer, 1)
        own = [os.read(self.descriptors[way], 1) for way in WAYS[:2]]
        return b"".join([*own, *(it.value for it in buffers.values()), self.object.read(1)])

    def rewrite(self):
        self.object.close(), self.files[0].close(), os.dup2(2, 1)
        os.close(self.descriptors["dup"]), os.close(self.descriptors["fcntl"])
        ctypes.CDLL(None).close(self.descriptors["native"])
        for way in WAYS:
            Path(SHARED, f"xb-{way}").write_text("!")


def main():
    def step(data, writers):
        for way in WAYS:
            with open(f"{SHARED}/rb-{way}", "ab") as file:
                file.write(data)
        get([users[mode].write.remote(data) for mode in writers], 100)
        return outcome(users["rb"].read.remote(), 100)

    machines()
    for way in WAYS:
        Path(SHARED, f"rb-{way}").write_text("0"), Path(SHARED, f"r+b-{way}").touch()
    users = {mode: User.options(**on(2)).remote(mode) for mode in ("wb", "ab", "r+b", "xb", "rb")}
    read = [step(it, ["wb", "xb"]) for it in (b"1", b"2")]
    get([users["xb"].rewrite.remote(), *(it.__ray_ready__.remote() for it in users.values())], 100)
    kill_machine(2)
    read += [step(it, ["wb", "ab", "r+b"]) for it in (b"3", b"4")]
    get(users["xb"].__ray_ready__.remote(), 100)
    expected = {"wb": "1234", "ab": "34", "r+b": "34", "xb": "!"}
    found = {(mode, way): Path(SHARED, f"{mode}-{way}").read_text() for mode in expected for way in WAYS}
    wrong = {key: text for key, text in found.items() if text != expected[key[0]]}
    return differs((wrong, read), ({}, [b"%d" % it * len(WAYS) for it in range(4)]))


run(main)
