# Bug N1203: fixed.
"""A node joins while a driver's machine is cut off from the voters, with the other copies of its shard. A task that the
driver pins to the newcomer failed for good after a second, since that node "is not alive". Right: it waits, and runs
after the healing."""

from tools.routed_hosts import *

SUBMITTER = """
import sys, upwell as ray
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy
ray.init(address=sys.argv[1])
answer = ray.remote(lambda: 42)
print(ray.get(answer.remote()), flush=True)
ref = answer.options(scheduling_strategy=NodeAffinitySchedulingStrategy(input(), soft=False)).remote()
print("submitted", flush=True)
try:
    print(ray.get(ref, timeout=90))
except Exception as error:
    print(f"{type(error).__name__}: {error}")
"""


def main():
    hosts, newcomer = form_in_order(9), Host(10)
    others, rack = hosts[:6], hosts[6:]
    submitter = rack[0].script(SUBMITTER, rack[0].endpoint)
    submitter.stdout.readline()
    with cut(rack, [*others, newcomer]):
        newcomer.start(*hosts[0].flags)
        assert wait_until(
            lambda: any(it["id"] == newcomer.id and it["state"] == "ready" for it in status(hosts[:1])["nodes"]), 60
        )
        print(newcomer.id, file=submitter.stdin, flush=True)
        time.sleep(3)
    got = submitter.communicate()[0].splitlines()[-1]
    print(f"got {got}, expected 42")
    return got != "42"


run(main)
