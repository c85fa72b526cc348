# Bug S7206: fixed.
"""Three steady machines and three spot machines. Something else (a data set, logs) leaves the steady disks nearly
full, with 100 MB of 400 free on each. Their copies, which are whole and in sync, are moved to the spot machines and
deleted. Then the spot machines are reclaimed, and values and an actor that were saved long before are lost. Right:
the steady copies stay, and new values are refused. The control does not fill the disks.
"""

from tools.spot_machines import *


def copies(address):
    return {it["home"][-1]: [x[-1] for x in [it["primary"] or "-", *it["backups"]]] for it in status(address)["shards"]}


def main():
    address, steady, spot = spot_cluster(3, 400)
    print(ask(address, DEPOSIT))
    saved = ray.remote(lambda: [ray.put(np.full(500_000, 7.0)), ray.put("small")]).options(resources={"m5": 1})
    refs = get(saved.remote())
    time.sleep(2)
    print("copies before:", copies(address))
    for machine in [] if CONTROL else steady:
        free = shutil.disk_usage(machine.disk).free
        sh(f"fallocate -l {free - int(os.environ.get('LEFT', 100)) * MB} {machine.disk}/data-set")
    for _ in range(4):
        time.sleep(5)
        print(
            "copies:",
            copies(address),
            "MB free:",
            [shutil.disk_usage(it.disk).free // MB for it in steady],
            [disk_mb(it) for it in steady],
        )
    print(upwell("status", "--address", address).stdout)
    power_off(*spot)
    for machine in [] if CONTROL else steady:
        os.remove(f"{machine.disk}/data-set")
    time.sleep(10)
    print(upwell("status", "--address", address).stdout)
    is_wrong = differs(attempt(lambda: (get(refs[0])[0], get(refs[1])), 20), (7.0, "small"))
    return differs(ask(address, BALANCE, 20), "100") | is_wrong


run(main)
