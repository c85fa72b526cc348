# Bug M7110: fixed.
# It runs alone.
"""A broken promise, with no fault: an async actor jams when a few thousand of its calls are cancelled together. A
task has made 3,000 calls to an async actor, which wait there. The task is cancelled. The actor's worker then has
thousands of threads, keeps every core that it may use busy, and answers no new call for over half a minute. The
worker's processor time, measured once each on four cores: 500 calls took 0.5 s, 1,000 took 3 s, 2,000 took 39 s, and
4,000 had ended two calls after 185 s. If the same calls are cancelled a hundred at a time (the control), all is over
in seconds.
"""

import asyncio

from tools.measured_nodes import *

CALLS = 3000


@ray.remote
class Server:
    async def wait(self):
        await asyncio.sleep(3600)

    async def ping(self):
        pass


@ray.remote
def ask(server):
    refs = [server.wait.remote() for _ in range(CALLS)]
    open(f"{DIR}/asked", "w").close()
    while CONTROL and refs:
        for ref in refs[:100]:
            ray.cancel(ref)
        ray.wait(refs[:100], num_returns=100)
        del refs[:100]
    ray.get(refs)


def main():
    nodes = cluster(3)
    server = Server.remote()
    get(server.ping.remote())
    [worker] = [it for node in nodes for it in node.family() if "Server" in " ".join(it.cmdline())][:1]
    asking = ask.remote(server)
    assert wait_until(lambda: os.path.exists(f"{DIR}/asked"), 60)
    began_s = time.monotonic()
    if CONTROL:
        get(asking, 100)
    else:
        time.sleep(3)
        ray.cancel(asking)
        time.sleep(1)
    ping, threads = server.ping.remote(), 0
    while not (is_answered := ray.wait([ping], timeout=1)[0]) and time.monotonic() < began_s + 40:
        threads = max(threads, worker.num_threads())
    spent_s = sum(worker.cpu_times()[:2])
    print(
        f"a new call was {'' if is_answered else 'not '}answered after {time.monotonic() - began_s:.0f} s;",
        f"the worker had up to {threads or worker.num_threads()} threads, and spent {spent_s:.0f} s of processor time",
    )
    return spent_s > 20


run(main)
