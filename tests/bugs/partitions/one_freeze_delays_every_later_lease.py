# Bug N1600: fixed.
# It takes a minute or so.
"""Every node is frozen for 25 s, as for a live backup, and later for 1.3 s. After each thaw a task that writes a file
waited 25 s. It should take a second or two."""

from tools.routed_hosts import *


@ray.remote
def write(path):
    with open(path, "w") as file:
        return file.write("done")


def main():
    hosts = form(3)
    ray.init(address=hosts[0].endpoint)
    get(write.remote(f"{DIR}/warm"))
    waits = []
    for seconds in 1.3 if CONTROL else 25, 1.3:
        time.sleep(2)
        for host in hosts * 2:
            host.send(signal.SIGSTOP)
        time.sleep(seconds)
        for host in hosts:
            host.send(signal.SIGCONT)
        thawed = time.time()
        attempt(lambda: ray.get(write.remote(f"{DIR}/file{len(waits)}")), 60)
        waits.append(round(time.time() - thawed, 1))
    print("seconds that a write took after each thaw:", *waits)
    return max(waits) > 15


run(main)
