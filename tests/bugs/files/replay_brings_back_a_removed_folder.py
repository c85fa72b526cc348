# Bug F7043: fixed.
"""WRONG files, and then an ERROR. One ordinary fault: a killed worker. An actor's first call makes the folder
`current`, its second uses a `TemporaryDirectory` in that, and its third renames `current`. Its worker is killed. An
empty `current` is back, so the next `os.mkdir` of it raises `FileExistsError`. Right: it is gone. A folder that was
removed comes back too, on any disk. `makedirs` of a folder that its call then moves does the same. The control kills
nothing.
"""

from harness import *

CURRENT = f"{DIR}/current"


@ray.remote
class Trainer:
    def begin(self):
        os.mkdir(CURRENT)

    def work(self):
        with tempfile.TemporaryDirectory(dir=CURRENT):
            pass

    def end(self, number):
        os.rename(CURRENT, f"{DIR}/epoch-{number}")
        return os.getpid()


def main():
    start()
    trainer = Trainer.remote()
    pid = get([trainer.begin.remote(), trainer.work.remote(), trainer.end.remote(1)])[-1]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    try:
        get([trainer.begin.remote(), trainer.work.remote(), trainer.end.remote(2)])
    except FileExistsError as error:
        print(f"the next epoch raised {type(error).__name__}")
        return True
    print("the next epoch ran")


run(main)
