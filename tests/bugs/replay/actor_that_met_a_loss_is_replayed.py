# Bug R1214: fixed.
"""A shard is declared lost. Actors on another node are given its values, small and large, as arguments or by a `get`
whose error they catch. They have no checkpoint when their workers crash, and die for good. Right: they count on, since
a replay is told of the same losses."""

from tools.loopback_nodes import *


@ray.remote(resources={"n4": 1}, num_cpus=0, checkpoint="pickle")
class Learner:
    def __init__(self):
        self.seen, self.obstacle = [], (_ for _ in ())  # A generator cannot be pickled.

    def take(self, batch):
        self.seen.append(len(batch))

    def fetch(self, refs):
        for ref in refs:
            try:
                self.take(ray.get(ref))
            except ray.exceptions.ObjectLostError:
                self.seen.append("lost")
            ray.wait([ray.put(0)], timeout=1)

    def report(self):
        return self.seen, os.getpid()


def main():
    nodes = Nodes(4, "--copies", "1")
    ray.init(nodes.at(1))
    on_doomed = ray.remote(resources={"n2": 1})
    large, unfinished = on_doomed(lambda: bytes(100_000)).remote(), on_doomed(lambda: time.sleep(500)).remote()
    ray.wait([large], fetch_local=False)
    actors = taker, fetcher, threaded = Learner.remote(), Learner.remote(), Learner.options(max_concurrency=2).remote()
    get([actor.report.remote() for actor in actors])
    nodes.kill(2)
    assert until(lambda: nodes.upwell("declare-lost", "00000002")[0] == 0)
    refs = [ray.put(bytes(200_000)), large, unfinished, large]
    calls = [*map(taker.take.remote, refs), fetcher.fetch.remote(refs), threaded.fetch.remote(refs)]
    ray.wait(calls, num_returns=len(calls), timeout=40)
    for _, pid in get([actor.report.remote() for actor in actors]):
        CONTROL or os.kill(pid, signal.SIGKILL)
    try:
        got = [seen for seen, _ in get([actor.report.remote() for actor in actors])]
    except ray.exceptions.RayError as error:
        got = type(error).__name__
    return differs(got, [[200_000], *2 * [[200_000, "lost", "lost", "lost"]]])


run(main)
