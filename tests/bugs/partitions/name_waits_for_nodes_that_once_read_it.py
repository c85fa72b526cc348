# Bug N1607: fixed.
# It takes a minute or so.
"""Among 18 nodes, one that once looked up an actor's name dies with both its backups. The driver then cannot kill that
actor and make another of its name. It should go on."""

from tools.routed_hosts import *


@ray.remote(num_cpus=0, resources={"m1": 1})
class Learner:
    def ping(self):
        return "pong"


@ray.remote
def is_there():
    return ray.get_actor("learner") is not None


def main():
    hosts = form_in_order(18)
    ray.init(address=hosts[0].endpoint)
    learner = Learner.options(name="learner").remote()
    assert get(is_there.options(resources={"m2" if CONTROL else "m18": 1}).remote())
    time.sleep(2)
    kill_together(hosts[15:])
    assert wait_until(lambda: sum(node["alive"] for node in status(hosts)["nodes"]) == 15, 30)

    def replace():
        ray.kill(learner)
        return ray.get(Learner.options(name="learner").remote().ping.remote())

    got = attempt(replace, 35)
    print(f"got {got}, expected pong")
    return got != "pong"


run(main)
