# Bug B6703: fixed.
"""A thread that has outlived its actor's call appends a key that native code has drawn. Its node dies before the next
reply. The file keeps that key, and the actor has another. Right: the two agree."""

import ctypes
import threading

from harness import *


@ray.remote
class Issuer:
    def start(self, path):
        self.thread = threading.Thread(target=self.issue, args=[path])
        self.thread.start()

    def issue(self, path):
        time.sleep(1)
        ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
        self.key = drawn.raw.hex()
        with open(path, "a") as file:
            file.write(self.key)
        time.sleep(3)

    def issued(self):
        self.thread.join()
        return self.key


def main():
    start()
    issuer, keys = Issuer.remote(), Path(new_scratch(), "keys")
    get(issuer.start.remote(keys))
    node = node_of("actors", "Issuer")
    assert until(lambda: keys.exists() and keys.read_text())
    kill(node)
    return differs(get(issuer.issued.remote()) == keys.read_text(), True)


run(main)
