# Bug M7310: fixed.
"""One fault: a data disk hangs (here it is frozen). An actor appends a line to its log there, so its call does not
answer. The program gives up after 3 s and kills the actor. From then on nothing at all is saved on that node, for as
long as the disk hangs: tasks that touch no file never answer. Right: they answer within about 10 s, as they do if
the actor is left alone (the control). With `--task` it is a task that is cancelled with force=True.
"""

import fcntl
import threading

from harness import *

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


@ray.remote(num_cpus=0)
class Logger:
    def __init__(self, path):
        self.log = open(path, "a", buffering=1)

    def note(self, lines):
        for number in range(lines):
            self.log.write(f"{number}\n")


@ray.remote(num_cpus=0)
def log_for_ever(path):
    with open(path, "a", buffering=1) as log:
        while True:
            log.write("line\n")
            time.sleep(0.5)


@ray.remote
def add(one, other):
    return one + other


def main():
    start(3, 2)
    folder = new_scratch()
    script = "truncate -s 64M image && mkfs.ext4 -q image && mkdir data && mount -o loop image data"
    subprocess.run(script, shell=True, check=True, cwd=folder)
    disk, path, answers = os.open(f"{folder}/data", os.O_RDONLY), f"{folder}/data/log", []
    try:
        if "--task" in sys.argv:
            stuck = log_for_ever.remote(path)
            until(lambda: os.path.exists(path) and os.path.getsize(path) > 40)
        else:
            logger = Logger.remote(path)
            get([logger.note.remote(20) for _ in range(3)])
        get(add.remote(0, 0))
        fcntl.ioctl(disk, FIFREEZE)
        if "--task" not in sys.argv:
            stuck = logger.note.remote(1)
        time.sleep(3)

        def go_on():
            if not CONTROL:
                ray.cancel(stuck, force=True) if "--task" in sys.argv else ray.kill(logger)
            time.sleep(1)
            answers.append(ray.get(add.remote(1, 2)))

        began = time.time()
        threading.Thread(target=go_on, daemon=True).start()
        in_time = list(until(lambda: answers, 60))
        print(f"{in_time} after {time.time() - began:.0f} s")
    finally:
        fcntl.ioctl(disk, FITHAW)
        os.close(disk)
        os.system(f"umount --lazy {folder}/data")
    print("once the disk is back:", until(lambda: answers, 20))
    return differs(in_time, [3])


run(main)
