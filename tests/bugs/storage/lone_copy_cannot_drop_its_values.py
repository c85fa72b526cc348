# Bug S1206: fixed.
# It takes gigabytes of disk.
"""B9, D52, D24. Of five machines, two have disks of 300 MB. A shard has 400 MB on the other three, and two of those
die, seconds apart. The script drops every ref, as the error tells it to. Nothing is freed. The shard's actor never
answers again, and even small puts are refused, though three machines live and the program holds no data at all. Right:
dropping refs makes room, and all goes on. The control drops the refs before the deaths."""

from tools.spot_machines import *


def main():
    machines = [Machine(1).small_disk(300), Machine(2).small_disk(300), Machine(3), Machine(4), Machine(5)]
    address = form(machines)
    connect(address, machines[0])
    counter = Counter.options(scheduling_strategy=near(machines[2])).remote()
    get(counter.add.remote())
    refs = rollouts([machines[2]], 100)
    if CONTROL:
        refs.clear()
        time.sleep(3)
    for machine in machines[4], machines[3]:
        power_off(machine)
        time.sleep(5)
    refs.clear()
    count = attempt(lambda: get(counter.add.remote(), None), 40)
    put = attempt(lambda: len(get(ray.put(np.ones(20_000)))), 10)
    print("MB on the disks:", list(map(disk_mb, machines[:3])), "A put:", put)
    print(f"the actor's count: {count}, expected 2")
    return (count, put) != (2, 20_000)


run(main)
