# Bug F7: fixed.
"""An actor keeps each episode in a scratch file, which it removes at the episode's end. Its node dies just after a
call has done so. The checkpoint names that file, so the actor can never be restored. Right: the call is answered,
and the actor goes on."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
class Episodes:
    def __init__(self, scratch):
        self.scratch, self.lengths = scratch, []
        self.file = open(scratch / "0.tmp", "w+b")

    def step(self):
        self.file.write(b"x")

    def end_episode(self):
        self.lengths.append(self.file.tell())
        self.file.close()
        os.remove(self.file.name)
        self.file = open(self.scratch / f"{len(self.lengths)}.tmp", "w+b")
        pause()

    def read(self):
        return self.lengths


def main():
    start()
    episodes = Episodes.remote(folder("scratch"))
    get([episodes.step.remote() for _ in range(3)])
    episodes.end_episode.remote()
    pause.kill_node()
    return differs("lengths", outcome(episodes.read.remote()), [3])


run(main)
