# Bug K1310: fixed.
"""An actor with a thread opens 600 files under a limit of 1,024 descriptors. Every snapshot failed, and its reply had
not come after 30 s. Right: it comes, and outlasts the node."""

import resource
import threading

from tools.answers import *


@ray.remote
class Reader:
    def __init__(self):
        self.ticks = 0
        threading.Thread(target=self.tick, daemon=True).start()

    def tick(self):
        while True:
            self.ticks += 1
            time.sleep(0.005)

    def open_shards(self, paths):
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
        self.shards = [open(path) for path in paths]
        with ray.unrecorded():
            self.key = os.urandom(4).hex()
        return self.key

    def tell(self):
        return self.key, len(self.shards)


def main():
    start()
    paths = [f"{DIR}/shard{number}" for number in range(100 if CONTROL else 600)]
    for path in paths:
        Path(path).write_text("x")
    reader = Reader.remote()
    key = answer(reader.open_shards.remote(paths))
    kill(node_of("actors", "Reader"))
    return differs(answer(reader.tell.remote()), (key, len(paths)))


run(main)
