# Bug K132: fixed.
"""An actor with pickles drops work when its handle has `max_pending_calls`. Its pickle forgot the count, so the replay
made a call that had been refused, and the actor was ended. It should come back."""

from harness import *
from tools.checkpoints import *


@ray.remote(max_pending_calls=2)
class Sink:
    def write(self):
        time.sleep(60)


@ray.remote(checkpoint="pickle")
class Source:
    def __init__(self):
        self.sink, self.dropped = Sink.remote(), 0
        self.emit()

    def emit(self):
        try:
            self.sink.write.remote()
        except ray.exceptions.PendingCallsLimitExceeded:
            self.dropped += 1
        return self.dropped


def main():
    start()
    source = Source.remote()
    get([source.emit.remote() for _ in range(4)])
    lose("Source")
    return differs(answer(source.emit.remote()), 4)


run(main)
