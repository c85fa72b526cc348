# Bug F7035: fixed.
"""LOST data, in silence. Two ordinary faults: a machine dies, and the next one loses power within about 30 s. An
actor has appended 50 lines to a local log, and is recovered on another machine, which puts them back and answers a
call. Power fails there. After the next recovery the log is empty, and the actor reads that. Right: all 50 lines.
B5950's page admits the hole ("Not tried"). The known issues do not list it. The control kills the second machine's
processes, and leaves its disk alone.
"""

from tools.ext4_machines import *

LINES = [f"episode {number}\n" for number in range(50)]


@ray.remote
class Simulator:
    def __init__(self):
        self.log = open(f"{LOCAL}/episodes", "a", buffering=1)

    def play(self, line):
        self.log.write(line)

    def count(self):
        return len(Path(LOCAL, "episodes").read_text().splitlines())

    def ping(self):
        pass


def main():
    machines()
    simulator = Simulator.options(**on(2)).remote()
    get([simulator.play.remote(line) for line in LINES])
    kill_machine(2)
    get(simulator.ping.remote())
    assert (disk(3) / "episodes").read_text() == "".join(LINES)
    with open(disk(3) / "other", "w") as file:
        os.fsync(file.fileno())  # This commits the journal, as ext4 does by itself within 5 s.
    kill_machine(3)
    if not CONTROL:
        drop_unsynced(3)
    boot(3)
    get(simulator.play.remote("last\n"), 60)
    return differs(
        "lines that it reads, and that the file has",
        (outcome(simulator.count.remote()), len((disk(3) / "episodes").read_text().splitlines())),
        (51, 51),
    )


run(main)
