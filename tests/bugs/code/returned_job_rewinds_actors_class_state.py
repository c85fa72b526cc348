# Bug C2457: fixed.
"""An actor numbers its jobs by a counter on their class, and lists them there. A task takes two jobs, and hands the
first back. The actor's counter and list go back to what they were when that job left: an ID is given twice, and an
acknowledged call's entry is lost. Nobody but the actor changes the class. The control hands back only the ID."""

from harness import *


class Job:
    issued = []

    def __init__(self, name):
        self.id = len(Job.issued)
        Job.issued.append(name)


@ray.remote
class Dispatcher:
    def take(self, name):
        return Job(name)

    def done(self, job):
        pass

    def issued(self):
        return Job.issued


@ray.remote
def work(dispatcher, job):
    ray.get(dispatcher.done.remote(job.id if CONTROL else job))


def main():
    start(1)
    dispatcher = Dispatcher.remote()
    a, b = dispatcher.take.remote("a"), dispatcher.take.remote("b")
    get(b)
    get(work.remote(dispatcher, a))
    ids = [job.id for job in get([a, b, dispatcher.take.remote("c")])]
    return differs((ids, get(dispatcher.issued.remote())), ([0, 1, 2], ["a", "b", "c"]))


run(main)
