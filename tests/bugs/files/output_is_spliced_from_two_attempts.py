# Bug F7404: fixed.
"""LOST, in silence, from one ordinary fault. Two tasks each write a compressed file to a shared disk, and make calls
as they go. Each begins with a line that may differ in a replay: one has `os.environ`, the other a reading from
inside `unrecorded`. Their machine dies. Both return, but their files cannot be read: the replay's earlier writes are
dropped, and it goes on at its own offset in the first attempt's bytes. Right: a whole file. The control kills
nothing.
"""

import gzip

from tools.ext4_machines import *


@ray.remote(num_cpus=0)
def episode(number):
    return "".join(f"{number} {it} {it * it * 7919 % 10007}\n" for it in range(3000))


@ray.remote
def collect(kind):
    with gzip.open(f"{SHARED}/{kind}.gz", "wt") as file:
        if kind == "environment":
            print(json.dumps(dict(os.environ)), file=file)
        else:
            with ray.unrecorded():
                reading = os.urandom(40).hex()
            print(reading, file=file)
        for number in range(6):
            file.write(ray.get(episode.remote(number)))
            if number == 3:
                pause_at(kind)


def lines_of(kind):
    try:
        return len(gzip.open(f"{SHARED}/{kind}.gz").readlines())
    except Exception as error:
        return repr(error)


def main():
    machines()
    kinds = "environment", "unrecorded"
    refs = [collect.options(**on(2)).remote(it) for it in kinds]
    list(map(reached, kinds))
    if not CONTROL:
        kill_machine(2)
    list(map(release, kinds))
    get(refs)
    return differs("lines", list(map(lines_of, kinds)), [18001, 18001])


run(main)
