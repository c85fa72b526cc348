# Bug N1203: fixed.
"""B3, B4, D46: an ID from `ref.hex()` is saved, and every read of it gives its value. A partition may only delay that.

A driver's machine is cut off for some seconds. Meanwhile a new node joins, and a script there saves a value and passes
its ID on. Seen: after 2 s `ObjectRef.from_hex` raises `ValueError`: the ID "is not an ID of this cluster, which has
never had the node that it names". That is false and sounds final, so a reader would throw the ID away. IDs of older
nodes wait, and are read after the healing. Right: the reader waits and gets the value, or gets an error that says that
it is cut off. Under the control the node joins first."""

from tools.routed_hosts import *

READER = """
import sys, upwell as ray
ray.init(address=sys.argv[1])
print("connected", flush=True)
try:
    print(ray.get(ray.ObjectRef.from_hex(input()), timeout=60))
except Exception as error:
    print(f"{type(error).__name__}: {error}")
"""


def main():
    hosts, newcomer = form(5), Host(6)
    reader = hosts[3].script(READER, hosts[3].endpoint)
    reader.stdout.readline()

    def join():
        newcomer.start(*hosts[0].flags)
        assert wait_until(
            lambda: any(it["id"] == newcomer.id and it["state"] == "ready" for it in status(hosts[:1])["nodes"]), 60
        )

    if CONTROL:
        join()
    with cut([hosts[3]], [*hosts[:3], hosts[4], newcomer]):
        if not CONTROL:
            join()
        ray.init(address=newcomer.endpoint)
        value = ray.put(42)
        print(value.hex(), file=reader.stdin, flush=True)
        time.sleep(5)
    got = reader.stdout.readline().strip()
    print(f"got {got}, expected 42")
    return got != "42" and not got.startswith("ConnectionError")


run(main)
