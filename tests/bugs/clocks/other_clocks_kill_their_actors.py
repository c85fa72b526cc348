# Bug R1411: fixed.
"""Actors reply with readings of uncommon clocks, or with a cookie's expiry. Those were not recorded, so the actors died
with their machine."""

from http.cookies import SimpleCookie

from tools.moves import *


@ray.remote
class Stamper:
    def stamp(self, kind):
        cookie = SimpleCookie("session=1")
        cookie["session"]["expires"] = 3600
        self.last = cookie.output() if kind == "cookie" else time.clock_gettime(getattr(time, kind))
        return self.last

    def get(self):
        return self.last


def main():
    machines()
    actors = {
        kind: Stamper.options(**on(2)).remote()
        for kind in ("CLOCK_MONOTONIC_RAW", "CLOCK_BOOTTIME", "CLOCK_TAI", "cookie")
    }
    stamps = {kind: get(actor.stamp.remote(kind)) for kind, actor in actors.items()}
    time.sleep(1)
    kill_machine(2)
    lost = {
        kind: str(now)[:14] for kind, actor in actors.items() if (now := outcome(actor.get.remote())) != stamps[kind]
    }
    print("lost:", lost)
    return bool(lost)


run(main)
