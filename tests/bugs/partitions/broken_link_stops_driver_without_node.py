# Bug A7: fixed.
"""A script runs on a machine that has no node, and the link breaks between it and the node that it is attached to. That
node lives and keeps the script's shard, so the script waits, though it reaches the other two. It should go on."""

from tools.hosts import *

COUNT = """
import time
square = ray.remote(lambda number: number * number)
for number in range(10**6):
    assert ray.get(square.remote(number)) == number * number
    print(number, flush=True)
    time.sleep(0.1)
"""


def main():
    *hosts, laptop = [Host(number, is_apart=True) for number in (1, 2, 3, 4)]
    address, counted = form(hosts), Path(DIR, "counted")
    script = f"import upwell as ray; ray.init(address={address!r})\n{COUNT}"
    subprocess.Popen([*laptop.inside.split(), sys.executable, "-c", script], stdout=counted.open("w"))

    def goes_on(steps):
        goal = counted.read_text().count("\n") + steps
        return wait_until(lambda: counted.read_text().count("\n") >= goal, 60)

    assert goes_on(10)
    if not CONTROL:
        hosts[0].cut_link_to(laptop)
    return differs(goes_on(20), True)


run(main)
