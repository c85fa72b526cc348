# Bug R113: fixed.
"""An actor's thread gets two refs that both fail, the second first. Its replay found both finished and was given the
other error, and the actor was dead for good. It should be given the same."""

import threading

from tools.tallies import *


@ray.remote(num_cpus=0)
def probe(name, gate):
    while not os.path.exists(gate):
        time.sleep(0.02)
    raise ConnectionError(name)


@ray.remote
class Monitor:
    def __init__(self):
        self.failed, self.refs = None, [probe.remote("slow", f"{DIR}/gate"), probe.remote("quick", DIR)]
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        try:
            ray.get(self.refs)
        except ConnectionError as error:
            self.failed = error.args[0]

    def tell(self):
        return self.failed, self.refs


def main():
    start()
    monitor = Monitor.options(checkpoint="pickle").remote()
    wait_until(lambda: get(monitor.tell.remote())[0])
    Path(DIR, "gate").touch()
    ray.wait(get(monitor.tell.remote())[1], num_returns=2)
    kill(node_of("actors", "Monitor"))
    return differs(answer(monitor.tell.remote())[0], "quick")


run(main)
