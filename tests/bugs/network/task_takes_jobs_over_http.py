# Bug F1: fixed.
"""A task takes jobs from an HTTP queue, and hands each to an actor. The replay sends each POST again, and throws the
new job away for the recorded one. Right: all 20 jobs reach the actor, once each."""

from harness import *
from tools.pauses import *

import urllib.request

pause = Pause(DIR)


@ray.remote
def consume(url, ledger):
    while job := urllib.request.urlopen(f"{url}/take", data=b"").read():
        ray.get(ledger.add.remote(int(job)))
        if int(job) == 7:
            pause()


def main():
    start()
    jobs = iter(range(20))
    _, url = serve(lambda method, path: str(next(jobs, "")))
    ledger = Ledger.remote()
    task = consume.remote(url, ledger)
    pause.kill_node()
    return differs("jobs", outcome(task) or outcome(ledger.read.remote()), [*range(20)])


run(main)
