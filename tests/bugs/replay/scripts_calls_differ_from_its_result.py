# Bug O1303: fixed.
"""A submitted script stores natively drawn keys to a map, and sends them to an actor. Its node dies. Its result, the
actor and the file all differed. Right: they agree."""

from tools.submitting import *

SCRIPT = """
import ctypes, mmap, sys, time, upwell
upwell.init(namespace="shop")
ledger, keys = upwell.get_actor("ledger"), []
with open(sys.argv[1], "w+b") as file:
    file.truncate(4096)
    memory = mmap.mmap(file.fileno(), 0)
for number in range(4):
    ctypes.CDLL(None).getrandom(key := ctypes.create_string_buffer(4), 4, 0)
    keys.append(key.raw.hex())
    memory.write(f"{keys[-1]} ".encode())
    upwell.get(ledger.add.remote(keys[-1]))
    time.sleep(5 if number == 2 else 0.05)
memory.close()
print(*keys)
"""


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.keys = []

    def add(self, key):
        self.keys.append(key)

    def all(self):
        return self.keys


def main():
    ray.init(address=up(), namespace="shop")
    get((ledger := Ledger.options(name="ledger").remote()).all.remote())
    job = submit(SCRIPT, path := f"{DIR}/keys")
    until(lambda: len(get(ledger.all.remote())) >= 3)
    kill(node_of_script())
    status, output = outcome_of(job)
    applied, stored = get(ledger.all.remote()), Path(path).read_text().strip("\0").split()
    print("it reports", output.split(), "the actor has", applied, "and the file", stored)
    return status or not output.split() == applied == stored


run(main)
