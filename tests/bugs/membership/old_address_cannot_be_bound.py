# Bug R3: fixed.
"""A task listens at `gethostbyname(gethostname())`, as the members of a distributed job do. Its machine dies. Its
re-run was given that machine's name, and failed to bind its address."""

from tools.hosts import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
class Counter:
    def __init__(self):
        self.count = 0

    def add(self, count):
        self.count += count
        return self.count


@ray.remote
def serve(counter):
    with socket.create_server((socket.gethostbyname(socket.gethostname()), 0)):
        for _ in range(60):
            count = ray.get(counter.add.remote(1))
            time.sleep(0.04)
    return count


def main():
    hosts = [Host(number, is_apart=True) for number in (1, 2, 3)]
    for host in hosts:
        host.prefix += ["unshare", "--uts", "sh", "-c", f'hostname {host.ip}; exec "$@"', "sh"]
    connect(form(hosts), hosts[0])
    (third,) = [node["NodeID"] for node in ray.nodes() if "m3" in node["Resources"]]
    counter = Counter.remote()
    ref = serve.options(scheduling_strategy=NodeAffinitySchedulingStrategy(third, soft=True)).remote(counter)
    assert wait_until(lambda: get(counter.add.remote(0)) >= 20, 30)
    power_off(hosts[2])
    return differs(attempt(lambda: ray.get(ref), 30), 60)


run(main)
