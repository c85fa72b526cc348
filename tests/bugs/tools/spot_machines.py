"""The machines of `tools.machines`, and a few ways to look at them."""

from tools.machines import *

MB = 1 << 20


def disk_mb(machine):
    return int(subprocess.run(["du", "-sm", machine.dir], capture_output=True, text=True).stdout.split()[0])


def send(how, *machines):
    """To their nodes and workers."""
    roots = [psutil.Process(machine.process.pid) for machine in machines if machine.is_running()]
    for process in roots + [child for root in roots for child in root.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(how)


def spot_cluster(spots, steady_disk_mb):
    """Three steady machines with small disks, and spot machines that join one by one. The script is on the first."""
    steady, spot = (
        [Machine(number).small_disk(steady_disk_mb) for number in (1, 2, 3)],
        [Machine(4 + i) for i in range(spots)],
    )
    address = form(steady)
    for count, machine in enumerate(spot, 4):
        machine.join(address, "--spot")
        assert wait_until(lambda: is_whole(address, count), 30)
    connect(address, steady[0])
    return address, steady, spot


def near(machine):
    from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

    node = next(node for node in ray.nodes() if f"m{machine.number}" in node["Resources"])
    return NodeAffinitySchedulingStrategy(node["NodeID"], soft=True)


def rollouts(machines, count):
    """Results of 4 MB, made on these machines in turn. There are fewer if one is refused."""
    rollout, refs = ray.remote(lambda i: np.full(500_000, float(i))), []
    with contextlib.suppress(ray.exceptions.OutOfDiskError):
        for i in range(count):
            ref = rollout.options(resources={f"m{machines[i % len(machines)].number}": 1}).remote(i)
            get(ref)
            refs.append(ref)
    return refs


def shards_without_backup(address):
    return [shard["home"] for shard in status(address)["shards"] if not shard["backups"]]


@ray.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count
