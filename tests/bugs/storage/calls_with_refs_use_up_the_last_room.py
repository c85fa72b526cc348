# Bug S1205: fixed.
"""The disks are full. One script queues calls with 400 refs each behind a busy actor, until it is refused. Another
script's lookup and call of a few bytes are then refused too. They should be taken, as they are without that queue."""

from tools.machines import *


@ray.remote(num_cpus=0)
class Buffer:
    def rest(self):
        time.sleep(200)

    def add(self, refs):
        return len(refs)


def main():
    machines = [Machine(n).small_disk(200) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    ray.init(address=address)
    assert ask(address, DEPOSIT) == "100"
    small, buffer, held = [ray.put(n) for n in range(400)], Buffer.remote(), []
    buffer.rest.remote()
    with contextlib.suppress(ray.exceptions.OutOfDiskError):
        while True:
            held.append(ray.put(os.urandom(2_000_000)))
    with contextlib.suppress(ray.exceptions.OutOfDiskError):
        while not CONTROL:
            held.append(buffer.add.remote(small))
    return differs(ask(address, BALANCE, 40), "100")


run(main)
