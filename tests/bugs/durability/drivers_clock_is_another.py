# Bug U3: open.
# Symptom: "got False, expected"
"""A driver is on a machine that booted a day after the cluster's founder, and gives a task a deadline by
`time.monotonic()`. The task runs on that very machine, and finds the deadline a day past."""

from _tools import *


@ray.remote(resources={"m3": 1})
def is_in_time(deadline):
    return time.monotonic() < deadline


def main():
    day = 0 if CONTROL else 86_400
    hosts = [Host(1, older_s=day), Host(2, older_s=day), Host(3)]
    connect(form(hosts), hosts[2])
    return differs(get(is_in_time.remote(time.monotonic() + 600)), True)


run(main)
