# Bug F7418: fixed.
"""An actor keeps a file of weights open, on a disk that does not say when files were made. Its worker is killed, and
the weights are changed in place. It kept the old ones. Right: it sees the new, but not a file that replaces its own."""

from harness import *

VOLUME = f"{DIR}/volume"


@ray.remote
class Policy:
    def __init__(self, path):
        self.file = open(path, "rb", 0)
        self.file.seek(1)

    def weights(self):
        return os.pread(self.file.fileno(), 3, 1)

    def pid(self):
        return os.getpid()


def after_change(is_in_place):
    (path := Path(VOLUME, f"weights-{is_in_place}")).write_text(" old")
    pid = get((policy := Policy.remote(path)).pid.remote())
    worker = psutil.Process(pid)
    worker.suspend()
    if not is_in_place:
        path.unlink()
    path.write_text(" new")
    worker.resume() if CONTROL else worker.kill()
    return get(policy.weights.remote())


def main():
    start()
    commands = f"truncate -s 20M {VOLUME}.img && mkfs.ext4 -q -I 128 {VOLUME}.img && mkdir {VOLUME}"
    subprocess.run(f"{commands} && mount -o loop {VOLUME}.img {VOLUME}", shell=True, check=True)
    try:
        return differs([after_change(True), after_change(False)], [b"new", b"old"])
    finally:
        subprocess.run(["umount", "-l", VOLUME])


run(main)
