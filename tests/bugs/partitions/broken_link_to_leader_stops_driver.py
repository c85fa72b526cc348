# Bug A7: fixed.
"""The link breaks between the leader and a driver's machine. That node is declared dead and kept out, and its shard may
go to the leader. The driver, whose tasks need its own machine, gets nothing done for as long as the link is broken. It
should go on, also after its node has restarted.
"""

from tools.hosts import *

COUNT = """
import time
square = ray.remote(lambda number: number * number).options(resources={"m3": 1})
for number in range(10**6):
    assert ray.get(square.remote(number)) == number * number
    print(number, flush=True)
    time.sleep(0.1)
"""


def main():
    # The leader is the first backup of the last node's shard.
    leader, _, home = hosts = [Host(number, is_apart=True) for number in (1, 2, 3)]
    address = form(hosts).replace(leader.endpoint, ",".join(host.endpoint for host in hosts))
    counted = Path(DIR, "counted")
    script = f"import upwell as ray; ray.init(address={address!r})\n{COUNT}"
    subprocess.Popen([*home.inside.split(), sys.executable, "-c", script], stdout=counted.open("w"))

    def goes_on(steps):
        goal = counted.read_text().count("\n") + steps
        return wait_until(lambda: counted.read_text().count("\n") >= goal, 45)

    assert goes_on(10)
    if not CONTROL:
        leader.cut_link_to(home)
    with_broken_link = goes_on(50)
    power_off(home)
    home.join(address)
    return differs((with_broken_link, goes_on(50)), (True, True))


run(main)
