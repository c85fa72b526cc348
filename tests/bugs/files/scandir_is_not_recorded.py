# Bug F5: fixed.
"""A task lists a folder with os.scandir, and tells an actor of each file. A new file arrives, and the task's node
dies. The replay lists afresh, and its calls take effect again. Right: the actor hears of each of the 10 files once,
with or without the new one."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def index(episodes, ledger):
    for name in sorted(entry.name for entry in os.scandir(episodes)):
        ray.get(ledger.add.remote(int(name)))
        if name == "15":
            pause()


def main():
    start()
    episodes = folder("episodes")
    for i in range(10, 20):
        (episodes / str(i)).touch()
    ledger = Ledger.remote()
    job = index.remote(episodes, ledger)
    pause.wait()
    (episodes / "09").touch()
    pause.kill_node()
    return differs("files", outcome(job) or [i for i in get(ledger.read.remote()) if i != 9], [*range(10, 20)])


run(main)
