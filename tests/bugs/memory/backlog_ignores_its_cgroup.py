# Bug M5: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
"""Tasks submit small jobs, which wait for a model that is still loading. The node has 500 MB, by a cgroup such as
Slurm or systemd makes. It looks for a limit only where a container has one, so it never holds the producers back,
and the kernel kills it. The control is in a container. Right: the node lives."""

from tools.small_memory import *


@ray.remote(num_cpus=0)
def load_model():
    time.sleep(1000)


@ray.remote
def score(model, sample):
    return len(sample)


@ray.remote(num_cpus=0)
def produce(model):
    while True:
        with ray.batch():
            for _ in range(1000):
                score.remote(model[0], bytes(900))


def main():
    machine = Box(1, 500, in_container=CONTROL)
    ray.init(address=machine.found("--copies", 1))
    model = load_model.remote()
    producer = produce.remote([model])
    wait_until(lambda: not machine.is_running(), 90)
    print(
        f"the node {'lives' if machine.is_running() else 'is dead'}, after {machine.kills()} kills for lack of memory"
    )
    return not machine.is_running()


run(main)
