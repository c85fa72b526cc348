# Bug M7101: fixed.
"""HANG, with no warning. It takes no fault: over eight queued tasks that each ask for another amount of a resource.
By the code, `memory` counts too. Seen: a node has 100 slots. Each of 16 tasks asks for 51 to 66 of them, so they run
one at a time, and each waits for a child that asks for the rest. No task ever ends. The first holds 51,
`available_resources` shows 49, and its child "is queued until {CPU: 1, slots: 49} is free". Right: all end, as they
do when there are only six (the control).
"""

from harness import *

SLOTS = 100


@ray.remote
def child():
    return 1


@ray.remote
def parent(slots):
    time.sleep(0.2)
    return ray.get(child.options(resources={"slots": SLOTS - slots}).remote())


def main():
    start(1, 2, "--resources", json.dumps({"slots": SLOTS}))
    sizes = range(51, 57 if CONTROL else 67)
    refs = [parent.options(resources={"slots": slots}).remote(slots) for slots in sizes]
    ended, waiting = ray.wait(refs, num_returns=len(refs), timeout=40)
    if waiting:
        print(cli("list", "tasks"), ray.available_resources())
    print(f"{len(ended)} of {len(refs)} tasks had ended after 40 s")
    return bool(waiting)


run(main)
