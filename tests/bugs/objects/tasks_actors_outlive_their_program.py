# Bug C19: fixed.
"""A task makes two actors that hold each other, and its program ends. No fault. They keep the cluster's cores,
so the next program waits for ever. They should end with their program, as a driver's own do.
What its calls had another program's actors make should not."""

from tools.outcomes import *


@ray.remote(num_cpus=1)
class Peer:
    def meet(self, other):
        self.other = other


def pair():
    one, other = Peer.remote(), Peer.remote()
    ray.get([one.meet.remote(other), other.meet.remote(one)])


@ray.remote(num_cpus=0)
class Service:
    def grow(self):
        self.helpers = Service.remote(), ray.get(ray.remote(num_cpus=0)(lambda: Service.remote()).remote())

    def count(self):
        return 1 + sum(ray.get([helper.count.remote() for helper in getattr(self, "helpers", ())]))


def visit(address):
    with ray.init(address=address, namespace="shared"):
        get([ray.get_actor(name).grow.remote() for name in ("owned", "detached")])
        for node in ray.nodes()[:2]:
            get(ray.remote(num_cpus=0, scheduling_strategy=on(node["NodeID"]))(pair).remote())


def main():
    ray.init(address=(address := up(2, 2)), namespace="shared")
    owned = Service.options(name="owned").remote()
    detached = Service.options(name="detached", lifetime="detached").remote()
    get([owned.count.remote(), detached.count.remote()])
    subprocess.run([sys.executable, __file__, address], check=True, timeout=90)
    whole = [Peer.options(num_cpus=2).remote() for _ in range(2)]
    got = answer([peer.meet.remote(None) for peer in whole], 40)
    return differs((got, answer([owned.count.remote(), detached.count.remote()])), ([None, None], [3, 3]))


if len(sys.argv) > 1 and not CONTROL:
    os.rmdir(DIR)
    visit(sys.argv[1])
else:
    run(main)
