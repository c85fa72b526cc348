# Bug F7037: fixed.
"""LOST data, in silence. Two ordinary faults: a machine dies and comes back, and the work returns to it. An actor
opens a file by "w" on its machine's disk. It is recovered on a second machine, where it writes the rest and closes
the file. It has no snapshot yet. It is then recovered on the first machine again. The file has only what was written
there. Right: all of it. A task fails alike. A `truncate` on the second machine is lost too. The control has only the
first death.
"""

from tools.ext4_machines import *


@ray.remote
class Recorder:
    def __init__(self):
        self.file = open(f"{LOCAL}/episode", "w", buffering=1)

    def step(self, number):
        print(number, file=self.file)
        if number == 9:
            self.file.close()

    def read(self):
        return Path(LOCAL, "episode").read_text().split()


def main():
    machines()
    recorder = Recorder.options(**on(2)).remote()
    get([recorder.step.remote(number) for number in range(3)])
    kill_machine(2)
    get([recorder.step.remote(number) for number in range(3, 10)])
    if not CONTROL:
        boot(2)
        ready()
        kill_machine(3)
    return differs("its file", outcome(recorder.read.remote()), list("0123456789"))


run(main)
