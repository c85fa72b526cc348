# Bug B6701: fixed.
"""An async actor draws a name and makes a file of it. The draw was left waiting for an output snapshot, so after its
worker's death it made a second file. A plain one prints each draw and then writes it, and did not wait for its save.
Right: one file, and no write while the node can save nothing."""

import secrets

from harness import *
from tools.pauses import *


class Plain:
    def find(self):
        return os.getpid(), ray.get_runtime_context().get_node_id()

    def make(self, place):
        with open(f"{place}/out", "wb", buffering=0) as file:
            for _ in range(500):
                print(name := secrets.token_hex(4), flush=True)
                file.write(name.encode())
                time.sleep(0.02)


class Async(Plain):
    async def make(self, place):
        time.sleep(0.5)
        name = secrets.token_hex(4)
        open(f"{place}/{name}", "w").close()
        time.sleep(1)
        return name


def begin(cls):
    actor, place = ray.remote(cls).remote(), folder(cls.__name__)
    return actor, place, *get(actor.find.remote()), actor.make.remote(place)


def count_files_after_a_kill():
    _actor, place, pid, _, name = begin(Async)
    while not os.listdir(place):
        pass
    CONTROL or os.kill(pid, signal.SIGKILL)
    return len({get(name), *os.listdir(place)})


def count_bytes_written_while_nothing_is_saved():
    nodes = {it["id"]: psutil.Process(it["pid"]) for it in json.loads(cli("status", "--json"))["nodes"]}
    _actor, place, _, node, _result = begin(Plain)
    assert until(lambda: os.listdir(place) and (place / "out").stat().st_size)
    for other in nodes.keys() - {node}:
        nodes[other].suspend()
    time.sleep(0.5)
    before = (place / "out").stat().st_size
    time.sleep(0.3)
    return (place / "out").stat().st_size - before


def main():
    start()
    counts = count_files_after_a_kill(), 0 if CONTROL else count_bytes_written_while_nothing_is_saved()
    return differs("files and bytes", counts, (1, 0))


run(main)
