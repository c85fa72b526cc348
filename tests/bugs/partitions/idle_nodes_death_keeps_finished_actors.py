# Bug N1607: fixed.
# It takes a minute or so.
"""Three idle nodes of nine, which hold only each other's shards, die together. A later script's actors, which have each
other's handles, then keep their cores after it has ended. Its second run should get them."""

from tools.routed_hosts import *

SCRIPT = """
import sys, upwell as ray
ray.init(address=sys.argv[1])

@ray.remote(num_cpus=1)
class Member:
    def meet(self, others):
        self.others = others
        return 1

learner, *simulators = [Member.remote() for _ in range(6)]
print(sum(ray.get([learner.meet.remote(simulators), *[it.meet.remote([learner]) for it in simulators]])))
"""


def main():
    hosts = form_in_order(9)
    kill_together([hosts[5], *hosts[7:]] if CONTROL else hosts[6:])
    assert wait_until(lambda: sum(node["alive"] for node in status(hosts)["nodes"]) == 6, 30)
    one_run = lambda: hosts[0].script(SCRIPT, hosts[0].endpoint).communicate()[0].strip()
    assert attempt(one_run, 40) == "6"
    got = attempt(one_run, 45)
    print(f"the second run gave {got}, expected 6")
    return got != "6"


run(main)
