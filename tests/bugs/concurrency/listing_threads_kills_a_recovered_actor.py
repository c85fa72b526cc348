# Bug R7162: fixed.
"""LOST actor; one death. A threaded actor's health check returns `len(threading.enumerate())`. Its recovery ends in
`ActorDiedError`: "its reply was different". Right: it goes on, as it does if the class says
`threading.active_count()` (`--count`).
"""

from tools.lost_actors import *

import threading


class Server:
    def __init__(self):
        self.reports = []

    def act(self):
        time.sleep(0.05)

    def health(self):
        self.reports.append({"threads": len(threading.enumerate())})
        return self.reports[-1]

    def history(self):
        return self.reports


class CountingServer(Server):
    def health(self):
        self.reports.append({"threads": threading.active_count()})
        return self.reports[-1]


def main():
    start()
    cls = ray.remote(num_cpus=0, max_concurrency=8)(CountingServer if "--count" in sys.argv else Server)
    servers, lost = [cls.options(**on(1)).remote() for _ in range(2)], 0
    reports = [get([it.health.remote() for it in servers])]
    get([it.act.remote() for it in servers for _ in range(8)])
    reports += [get([it.health.remote() for it in servers])]
    kill(node_of("actors", "Server"))
    for place, server in enumerate(servers):
        try:
            lost += get(server.history.remote(), 90) != [it[place] for it in reports]
        except ray.exceptions.RayError as error:
            lost += 1
            print(f"{type(error).__name__}: {error}")
    print(f"{lost} of {len(servers)} actors were lost")
    return lost


run(main)
