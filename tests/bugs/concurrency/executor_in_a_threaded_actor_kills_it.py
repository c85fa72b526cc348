# Bug R7157: fixed.
"""LOST actor; one death. A threaded actor's calls hand work to its `ThreadPoolExecutor`, and some are waiting for
that as its node dies. The recovery ends in `ActorDiedError`: "one of its threads was not started", or "waited where
it had not before". Right: all are answered.
"""

from tools.lost_actors import *

from concurrent.futures import ThreadPoolExecutor


def simulate(n, seconds):
    time.sleep(seconds)
    return n


@ray.remote(num_cpus=0, max_concurrency=32)
class Server:
    def __init__(self):
        self.pool, self.begun = ThreadPoolExecutor(32), []

    def serve(self, n, seconds):
        self.begun.append(n)
        return self.pool.submit(simulate, n, seconds).result()

    def history(self):
        return self.begun


def main():
    start()
    servers, lost = [Server.options(**on(1)).remote() for _ in range(4)], 0
    get([it.history.remote() for it in servers])
    refs = [[] for _ in servers]
    for n in range(24):
        for server, own in zip(servers, refs):
            own.append(server.serve.remote(n, 8))
        time.sleep(0.03)
    while min(map(len, begun := get([it.history.remote() for it in servers]))) < 24:
        time.sleep(0.1)
    kill(node_of("actors", "Server"))
    for server, own, before in zip(servers, refs, begun):
        try:
            lost += get(own, 120) != list(range(24)) or get(server.history.remote()) != before
        except ray.exceptions.RayError as error:
            lost += 1
            print(f"{type(error).__name__}: {error}")
    print(f"{lost} of {len(servers)} actors were lost")
    return lost


run(main)
