# Bug K270: fixed.
"""An actor was pickled while a `ref.future()` was pending. Once it was restored, nothing ever completed that."""

from harness import *


@ray.remote(num_cpus=0)
def load(go):
    until(lambda: os.path.exists(go))
    return "batch"


@ray.remote(num_cpus=0)
class Prefetcher:
    def begin(self, refs):
        self.next = refs[0].future()

    def poll(self):
        return self.next.done()

    def take(self):
        return self.next.result(10)


def main():
    start(3, 2)
    batch = load.remote(go := DIR + "/go")
    actor = Prefetcher.options(checkpoint="pickle_every_call").remote()
    get(actor.begin.remote([batch]))
    for _ in range(3):
        get(actor.poll.remote())
    kill(node_of("actors", "Prefetcher"))
    open(go, "w").close()
    return differs(get(actor.take.remote()), "batch")


run(main)
