# Bug R11: fixed.
"""A small actor is sent one large array after another. Each that it reads counts as its own memory, and puts off its
first image for longer than it took to send. So it has none, and all of them stay on three disks."""

from tools.tallies import *


@ray.remote
class Server:
    def __init__(self):
        self.total = 0

    def apply(self, gradient):
        self.total += gradient.sum()


def main():
    start()
    server = Server.remote()
    began = time.monotonic()
    for sent in range(200):
        get(server.apply.remote(np.full(1_000_000, float(sent))))
        time.sleep(0.05)
        if sent % 10 == 0 and json.loads(cli("list", "actors", "--json"))[0]["restores_from"] != "constructor":
            return False
    return differs(f"no image in {time.monotonic() - began:.0f} s", "an image")


run(main)
