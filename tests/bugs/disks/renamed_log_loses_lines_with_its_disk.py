# Bug F7028: fixed.
"""LOST data, in silence. One ordinary fault: a machine dies. An actor appends to a log on its machine's disk,
renames it while it is open, and goes on appending. It is recovered on another machine. The log there lacks lines
from after the rename, and the actor reads that. Right: all of them. B5802's page says "Lost disks were not tried". A
task, a bare descriptor, a renamed folder and a log that is closed before its renaming fail alike. A file opened by
"w" is right. The control does not rename the file.
"""

from tools.ext4_machines import *

NAME = "run.part" if CONTROL else "run"


@ray.remote
class Simulator:
    def __init__(self):
        self.log = open(f"{LOCAL}/run.part", "a", buffering=1)

    def play(self, episode):
        print(f"episode {episode:02}", file=self.log)
        if episode == 9:
            os.rename(f"{LOCAL}/run.part", f"{LOCAL}/{NAME}")

    def episodes(self):
        return [int(line.split()[1]) for line in Path(LOCAL, NAME).read_text().splitlines()]


def main():
    machines()
    simulator = Simulator.options(**on(2)).remote()
    get([simulator.play.remote(episode) for episode in range(25)])
    kill_machine(2)
    get(simulator.play.remote(25))
    found = get(simulator.episodes.remote())
    return differs("episodes that the log lacks", sorted(set(range(26)) - set(found)), [])


run(main)
