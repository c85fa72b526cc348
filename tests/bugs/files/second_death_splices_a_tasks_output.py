# Bug F7730: fixed.
"""LOST, in silence, from two machines' deaths under one task. It writes a text file, and makes calls as it goes. The
file begins with a line that may differ in a replay, as in F7404. The second attempt writes the file again with its
own bytes, but the log keeps the first attempt's checksum. So the third takes the file for another's version, drops
its writes and goes on in the second's bytes. Right: a whole file. The control kills once.
"""

from tools.ext4_machines import *


@ray.remote(num_cpus=0)
def episode(number):
    return "".join(f"{number} {it} {it * it * 7919 % 10007}\n" for it in range(3000))


@ray.remote
def collect(kind):
    with open(f"{SHARED}/{kind}", "w") as file:
        if kind == "environment":
            print(json.dumps(dict(os.environ)), file=file)
        else:
            with ray.unrecorded():
                reading = "x" * (100 + os.getpid() % 1000)
            print(reading, file=file)
        for number in range(20):
            file.write(ray.get(episode.remote(number)))
            if number in (5, 14):
                pause_at(f"{kind}{number}")


def is_whole(kind):
    right = "".join(f"{n} {it} {it * it * 7919 % 10007}\n" for n in range(20) for it in range(3000))
    return Path(SHARED, kind).read_text().partition("\n")[2] == right


def main():
    machines()
    kinds = "environment", "unrecorded"
    refs = [collect.options(**on(2)).remote(it) for it in kinds]
    [reached(f"{it}5") for it in kinds]
    kill_machine(2)
    [release(f"{it}5") for it in kinds]
    [reached(f"{it}14") for it in kinds]
    if not CONTROL:
        boot(2)
        ready()
        kill_machine(3)
    [release(f"{it}14") for it in kinds]
    get(refs)
    return differs("whole", list(map(is_whole, kinds)), [True, True])


run(main)
