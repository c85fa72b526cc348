# Bug S1205: fixed.
"""D15, D27. Three steady machines have nearly full disks. One is restarted, and work goes on meanwhile. It comes back
with its disk whole. Later the spot machines are taken, and results that had been read are lost for good, even those
that the steady machine had held. Right: new values are refused, and none is lost. The control does not restart it."""

from tools.spot_machines import *


def copies(address):
    return {it["home"]: [it["primary"], *it["backups"]] for it in status(address)["shards"]}


def main():
    address, steady, spot = spot_cluster(3, 300)
    time.sleep(2)
    maker = spot[1]
    keeper = next(it for it in steady if it.id in copies(address)[maker.id])
    script, reader = (it for it in steady if it is not keeper)
    ray.shutdown()
    connect(address, script)
    first = ray.remote(lambda: np.ones(50_000)).options(resources={f"m{maker.number}": 1}).remote()
    ray.wait([first], fetch_local=False)  # So that the script's node has no cache of it.
    early = rollouts(spot, 72)
    CONTROL or power_off(keeper)
    time.sleep(5)
    late = rollouts([maker], 25)
    CONTROL or keeper.start()
    wait_until(lambda: is_whole(address, 6), 20)
    time.sleep(8)
    print(len(early), "results and then", len(late), "with copies on", copies(address)[maker.id])
    print("MB on the steady disks:", [disk_mb(it) for it in steady])
    print(upwell("status", "--address", address).stdout)
    power_off(*spot)
    is_wrong = differs(attempt(lambda: get(first).sum(), 15), 50_000)
    firsts = ray.remote(lambda refs: [int(ray.get(it)[0]) for it in refs]).options(resources={f"m{reader.number}": 1})
    expected = [*range(len(early)), *range(len(late))]
    is_wrong |= differs(attempt(lambda: get(firsts.remote(early + late)) == expected, 60), True)
    print(upwell("status", "--address", address).stdout)
    return is_wrong


run(main)
