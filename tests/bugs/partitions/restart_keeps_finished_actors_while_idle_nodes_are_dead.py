# Bug N1607: fixed.
# It takes a minute or so.
"""Three idle nodes that hold only each other's shards are dead, and a later script's node restarts. That script's
actors keep their cores after it has ended. Its next run should get them."""

from tools.routed_hosts import *

SCRIPT = """
import sys, upwell as ray
ray.init(address=sys.argv[1])

@ray.remote(num_cpus=1)
class Member:
    def meet(self, others):
        self.others = others
        return 1

learner, *simulators = [Member.remote() for _ in range(5)]
print(sum(ray.get([learner.meet.remote(simulators), *[it.meet.remote([learner]) for it in simulators]])), flush=True)
sys.stdin.read()
ray.get(learner.meet.remote(simulators))
"""


def main():
    hosts = form_in_order(9)
    kill_together(hosts[6:])
    assert wait_until(lambda: sum(node["alive"] for node in status(hosts)["nodes"]) == 6, 30)
    first = hosts[1].script(SCRIPT, address_of(hosts[1:4]))
    assert first.stdout.readline().strip() == "5"
    if not CONTROL:
        hosts[1].kill()
        hosts[1].start()
    time.sleep(8)
    first.communicate()
    assert first.returncode == 0
    got = attempt(lambda: hosts[1].script(SCRIPT, hosts[1].endpoint).communicate()[0].strip(), 75)
    print(f"the second run gave {got}, expected 5")
    return got != "5"


run(main)
