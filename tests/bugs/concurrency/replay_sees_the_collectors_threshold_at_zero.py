# Bug R7509: fixed.
"""One killed worker. An actor whose calls overlap scales the collector's threshold, as programs that tune it do. A
replay reads 0 for it. The one that only scales it ends up with another threshold, in silence, and the one that also
reports it dies of a divergence. Right: both have what they had. The control kills nothing.
"""

import gc

from harness import *


@ray.remote(max_concurrency=3)
class Server:
    def tune(self):
        first, *rest = gc.get_threshold()
        gc.set_threshold(first * 10, *rest)

    def stats(self):
        return gc.get_threshold()

    def pid(self):
        return os.getpid()


def main():
    start(1, 4)
    got = []
    for has_reported in False, True:
        server = Server.remote()
        get(server.tune.remote())
        has_reported and get(server.stats.remote())
        CONTROL or os.kill(get(server.pid.remote()), signal.SIGKILL)
        try:
            got.append(get(server.stats.remote())[0])
        except ray.exceptions.RayActorError as error:
            got.append(type(error).__name__)
    return differs(got, [7000, 7000])


run(main)
