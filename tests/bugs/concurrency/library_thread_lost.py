# Bug K4: fixed.
"""An installed library starts a thread that serves a queue, which the actor holds. A checkpoint keeps the queue and
drops the thread, so the recovered actor waits for ever. It should answer."""

from harness import *
from tools.checkpoints import *

module(
    "encoder",
    """
    import queue
    import threading


    def _serve(requests, replies):
        while True:
            replies.put(requests.get().upper())


    class Encoder:
        def __init__(self):
            self.requests, self.replies = queue.Queue(), queue.Queue()
            threading.Thread(target=_serve, args=(self.requests, self.replies), daemon=True).start()

        def encode(self, text):
            self.requests.put(text)
            return self.replies.get()
""",
)
import encoder


@ray.remote
class Service:
    def __init__(self):
        self.encoder = encoder.Encoder()

    def encode(self, text):
        return self.encoder.encode(text)

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    service = Service.remote()
    assert get(service.encode.remote("a")) == "A"
    keep_busy(service)
    lose("Service")
    return differs(answer(service.encode.remote("b"), 15), "B")


run(main)
