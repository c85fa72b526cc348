"""Shards of work are leased under secret tokens, and go back to the pool when a lease runs out."""

import secrets
import time
from collections import deque
from datetime import datetime, timedelta, timezone

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Leases:
    def __init__(self):
        self.free, self.held, self.events = deque(range(8)), {}, []

    def acquire(self):
        now = datetime.now(timezone.utc)
        for token, (shard, until) in list(self.held.items()):
            if until < now:
                del self.held[token]
                self.free.append(shard)
        grant = None
        if self.free:
            grant = secrets.token_hex(8), self.free.popleft()
            self.held[grant[0]] = grant[1], now + timedelta(milliseconds=150)
        self.events.append((now, time.monotonic(), grant))
        return self.events[-1]

    def history(self):
        return self.events


def main(trial):
    leases = Leases.remote()
    told = trial.drive(lambda _: leases.acquire.remote(), node_of("Leases"), node_of("Leases"))
    same("grants", trial.get(leases.history.remote()), told)
    ticks = [tick for _, tick, _ in told]
    same("monotonic times", ticks, sorted(ticks))
    busy_until = {}
    for now, _, grant in told:
        if grant:
            assert busy_until.get(grant[1], now) <= now, "a shard was leased twice at once"
            busy_until[grant[1]] = now + timedelta(milliseconds=150)


if __name__ == "__main__":
    run(main)
