# Bug F7017: fixed.
"""LOST data, with no fault: lines that a task appends to one file land in another file, on another disk. Two new
volumes each get a `train.log`, one just after the other. So both have inode 12, and the same time of birth, since
that goes by the kernel's tick. A task appends 100 lines to each. The first file ends up with 199 lines and the
second with 1, with no error or warning. Right: 100 each. The control makes the files 50 ms apart. A volume and its
clone have equal inodes and births for all their files.
"""

from tools.small_disks import *


@ray.remote
def log_to_both(first, second):
    with open(first, "a", buffering=1) as one, open(second, "a", buffering=1) as other:
        for step in range(100):
            one.write(f"first {step}\n")
            other.write(f"second {step}\n")
    return "done"


def identity(path):
    return subprocess.run(["stat", "-c", "%i %w", path], capture_output=True, text=True, check=True).stdout.strip()


def main():
    paths = [f"{ext4_disk(name)}/train.log" for name in ("scratch1", "scratch2")]
    for _ in range(20):  # until no tick falls between the two
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                os.remove(path)
            open(path, "w").close()
            time.sleep(0.05 * CONTROL)
        if CONTROL or identity(paths[0]) == identity(paths[1]):
            break
    print("inode and birth:", *map(identity, paths), sep="\n")
    start()
    print(get(log_to_both.remote(*paths)))
    got = [open(path).read().splitlines() for path in paths]
    expected = [[f"{name} {step}" for step in range(100)] for name in ("first", "second")]
    print(f"the files have {len(got[0])} and {len(got[1])} lines, expected 100 each; the first begins {got[0][:4]}")
    return got != expected


run(main)
