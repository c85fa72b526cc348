# Bug F7051: fixed.
"""ERROR, with no fault: `tar` fails on a log that nobody is writing to. An actor appends a few lines to its log,
flushes them and replies. The driver then archives the folder. `tar` says "file changed as we read it" and exits with
1, so `check=True` raises. Right: it exits with 0, as it does when the driver waits for two seconds first (the
control).
"""

from tools.small_disks import *


@ray.remote
class Trainer:
    def __init__(self, path):
        self.log = open(path, "a", buffering=1)

    def train(self):
        for step in range(5):
            self.log.write(f"step {step}\n")


def main():
    os.mkdir(f"{SIDE}/run")
    with open(f"{SIDE}/run/train.log", "wb") as earlier:
        earlier.write(os.urandom(60_000_000))
        os.fsync(earlier.fileno())
    start()
    trainer = Trainer.remote(f"{SIDE}/run/train.log")
    get(trainer.train.remote())
    time.sleep(2 * CONTROL)
    tar = subprocess.run(["tar", "czf", f"{SIDE}/run.tgz", "-C", SIDE, "run"], capture_output=True, text=True)
    print(f"tar exited with {tar.returncode}, expected 0. {tar.stderr.strip()}")
    return tar.returncode != 0


run(main)
