# Bug R1302: fixed.
"""A task's coroutines each make a folder that is named by native randomness, and tell an actor. Their workers are
killed once. A coroutine had two folders, or raised FileExistsError. Right: one each."""

import asyncio
import ctypes
import random
import ssl

from harness import *
from harness import _kill_all, _pids


@ray.remote(num_cpus=0)
class Ledger:
    def add(self, name):
        return name


@ray.remote(num_cpus=0.25)
def make_folders(ledger, folder):
    async def one(lane):
        await asyncio.sleep(random.random() * 2)
        buffer = ctypes.create_string_buffer(3)
        ctypes.CDLL(None).getrandom(buffer, 3, 0)
        name = f"{lane}-{(ssl.RAND_bytes(3) + buffer.raw).hex()}"
        os.makedirs(f"{folder}/{name}")
        with open(f"{folder}/{name}/done", "w") as file:
            file.write("done")
        return await ledger.add.remote(name)

    async def everything():
        return await asyncio.gather(*map(one, range(8)))

    return sorted(asyncio.run(everything()))


def main():
    start(5)
    get((ledger := Ledger.remote()).add.remote(""))
    kill(dead := node_of("actors", "Ledger"))
    folders = [f"{DIR}/out{number}" for number in range(6)]
    refs = [make_folders.remote(ledger, folder) for folder in folders]
    made = lambda: sum(len(os.listdir(folder)) for folder in folders if os.path.exists(folder))
    assert any(made() >= 20 or time.sleep(0.02) for _ in range(1500))
    if not CONTROL:
        nodes = [psutil.Process(pid) for node, pid in _pids.items() if node != dead]
        _kill_all([worker for node in nodes for template in node.children() for worker in template.children()])
    wrong = 0
    for ref, folder in zip(refs, folders):
        try:
            wrong += get(ref) != sorted(os.listdir(folder))
        except ray.exceptions.RayError as error:
            print(str(error)[-200:])
            wrong += 1
    print(wrong, "of 6 tasks are wrong, and there are", made(), "folders for 48")
    return wrong


run(main)
