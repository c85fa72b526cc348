# Bug U2: fixed.
"""An actor's native code writes a file and closes it, and the actor is then saved. After a power cut the file is empty
or missing, and no call is left to write it again. It should hold what the acknowledged call wrote."""

import ctypes

from tools.hosts import *


@ray.remote(checkpoint="pickle_every_call")
class Writer:
    def write(self, path):
        self.path, libc = path, ctypes.CDLL(None)
        number = libc.creat(path.encode(), 0o600)
        libc.write(number, b"rows", 4)
        libc.close(number)

    def __upwell_save__(self):
        return vars(self)

    def __upwell_restore__(self, state):
        vars(self).update(state)

    def read(self):
        return Path(self.path).read_text()


def main():
    host = Host(1).real_disk()
    connect(host.found("--copies", 1), host)
    writer = Writer.remote()
    get(writer.write.remote(f"{host.disk}/rows"))
    cut_power(host)
    host.start()
    return differs(attempt(lambda: ray.get(writer.read.remote()), 30), "rows")


run(main)
