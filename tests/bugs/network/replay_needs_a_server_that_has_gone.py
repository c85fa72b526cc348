# Bug F1: fixed.
"""A task fetches its plan from a server, which is later shut down. The plan is in the log, but the replay connects
again before it looks there, and the task fails. Right: it finishes, as it would have without the failure."""

from harness import *
from tools.pauses import *

import urllib.request

pause = Pause(DIR)


@ray.remote
def follow_plan(url, ledger):
    for step in json.load(urllib.request.urlopen(url)):
        ray.get(ledger.add.remote(step))
        if step == 2:
            pause()


def main():
    start()
    server, url = serve(lambda method, path: "[1, 2, 3, 4]")
    ledger = Ledger.remote()
    job = follow_plan.remote(url, ledger)
    pause.wait()
    server.shutdown()
    server.server_close()
    pause.kill_node()
    return differs("steps", outcome(job) or outcome(ledger.read.remote()), [1, 2, 3, 4])


run(main)
