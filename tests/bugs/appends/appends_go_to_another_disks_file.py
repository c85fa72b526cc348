# Bug F7017: fixed.
"""LOST and WRONG, silently. It takes no fault: two logs on two new local disks, which were created in the same
instant. Seen: a machine has two freshly formatted scratch disks, and the script makes an empty log on each. An actor
then appends 100 lines to each. Nearly all 200 land in one of the files, and the other lacks its lines. Right: each
has its own 100, as when the second file is created 50 ms later (the control).
"""

from harness import *

LINES = 100


@ray.remote
class Writer:
    def __init__(self, paths):
        self.logs = [open(path, "a", buffering=1) for path in paths]

    def add(self, number):
        for disk, log in enumerate(self.logs):
            print(f"disk {disk} line {number}", file=log)


def main():
    start(3, 2)
    disks = [f"{DIR}/scratch{number}" for number in range(2)]
    for disk in disks:  # In this case's own mount namespace.
        script = 'truncate -s 300M "$1.img" && mkfs.ext4 -q "$1.img" && mkdir "$1" && mount -o loop "$1.img" "$1"'
        subprocess.run(["sh", "-c", script, "sh", disk], check=True)
    for attempt in range(5):  # A tick may fall between the two.
        paths = [f"{disk}/shard{attempt}.log" for disk in disks]
        for path in paths:
            open(path, "w").close()
            time.sleep(0.05) if CONTROL else None
        ids = subprocess.run(
            ["stat", "-c", "inode %i, born %w", *paths], capture_output=True, text=True
        ).stdout.splitlines()
        if CONTROL or ids[0] == ids[1]:
            break
    print(f"try {attempt + 1}:", ids)
    writer = Writer.remote(paths)
    get([writer.add.remote(number) for number in range(LINES)])
    time.sleep(2)
    found = [open(path).read().splitlines() for path in paths]
    for disk in disks:
        subprocess.run(["umount", "-l", disk])
    counts = [[sum(line.startswith(f"disk {disk}") for line in lines) for disk in range(2)] for lines in found]
    print(f"the first file has {counts[0]} lines of each disk, and the second {counts[1]}")
    return found != [[f"disk {disk} line {number}" for number in range(LINES)] for disk in range(2)]


run(main)
