# Bug K270: fixed.
"""An actor was pickled while a `ref.future()` that it had not kept was pending. Its callback is never called."""

from harness import *


@ray.remote(num_cpus=0)
def load(go):
    until(lambda: os.path.exists(go))
    return "batch"


@ray.remote(num_cpus=0)
class Prefetcher:
    def begin(self, refs):
        self.next, self.arrived = refs[0].future(), []
        refs[0].future().add_done_callback(lambda future: self.arrived.append(future.result()))

    def poll(self):
        return self.next.done()

    def take(self):
        return self.next.result(10), until(lambda: self.arrived, 3) and self.arrived


def main():
    start(3, 2)
    batch = load.remote(go := DIR + "/go")
    actor = Prefetcher.options(checkpoint="pickle_every_call").remote()
    get(actor.begin.remote([batch]))
    for _ in range(3):
        get(actor.poll.remote())
    kill(node_of("actors", "Prefetcher"))
    open(go, "w").close()
    return differs(get(actor.take.remote()), ("batch", ["batch"]))


run(main)
