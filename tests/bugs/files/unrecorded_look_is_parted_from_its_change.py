# Bug F2109: fixed.
"""An actor with a map makes a link inside `unrecorded`, if that is missing, and its node dies. It went on from a
snapshot between the look and the change, and raised `FileExistsError`. Right: three calls answer 1 to 3."""

from harness import *
from tools.pauses import *


@ray.remote
class Visits:
    def __init__(self, path):
        self.counts = np.memmap(path, "i8", "w+", shape=(4,))

    def visit(self, pause):
        self.counts[0] += 1
        if self.counts[0] == 2:
            with ray.unrecorded():
                if not os.path.lexists(pause.reached):
                    os.symlink(str(os.getpid()), pause.reached)
                    while not os.path.lexists(pause.over):
                        time.sleep(0.02)
        return int(self.counts[0])


def main():
    start()
    visits, pause = Visits.remote(folder("tables") / "visits.bin"), Pause(DIR)
    get(replies := [visits.visit.remote(pause)])
    replies += [visits.visit.remote(pause) for _ in range(2)]
    pause.kill_node()
    return differs("counts", outcome(replies), [1, 2, 3])


run(main)
