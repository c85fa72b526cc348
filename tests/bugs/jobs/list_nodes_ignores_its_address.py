# Bug O7070: fixed.
"""A script that waits for a cluster to fill calls `ray.util.state.list_nodes(address=...)` without `init`. No fault.
Seen: it starts a private node, and lists that one. Right: the three nodes at that address. The control calls `init`
first.
"""

from tools.lab_software import *

WATCHER = """
    import sys
    import ray
    from ray.util.state import list_nodes

    if sys.argv[2] == "True":
        ray.init(sys.argv[1])
    print(len(list_nodes(address=sys.argv[1])))
"""


def main():
    address = up(3, 1)
    return differs(said(UPWELL, "run", write("watcher.py", WATCHER), address, CONTROL), "3")


run(main)
