# Bug U2552: fixed.
"""Machines 3 and 4 start with wall clocks an hour slow, which NTP then corrects. Machine 2 dies. Its actor, which keeps
entries for ten minutes by time.monotonic(), has `env_vars` and is recovered there, leaps an hour and drops them.
It should keep them."""

from tools.stepped_clocks import *

SCRIPT = """
import time

@ray.remote(runtime_env={"env_vars": {"STAGE": "production"}})
class Sessions:
    entries = {}
    def add(self, key):
        now = time.monotonic()
        self.entries = {key: at for key, at in self.entries.items() if now - at < 600} | {key: now}
        return list(self.entries)

place = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy("00000002", soft=True)
named = Sessions.options(name="sessions", lifetime="detached", get_if_exists=True, scheduling_strategy=place)
sessions = named.remote()
print(ray.get(sessions.add.remote(KEY)))
"""


class Machines(Clocked):
    def start(self, n, *flags):
        self.set_clock(n, -3600 if n > 2 else 0)
        super().start(n, *flags)


def main():
    cluster = Machines(4)
    assert cluster.upwell("drain", "00000001")[0] == 0  # So that the actor cannot go to the founder, which is exempt.
    for n in () if CONTROL else (3, 4):
        cluster.set_clock(n, 0)
    assert (answer := cluster.script(SCRIPT.replace("KEY", "'a'"))) == "['a']", answer
    cluster.kill(2)
    return differs(last_line(cluster.script(SCRIPT.replace("KEY", "'b'"))), "['a', 'b']")


run(main)
