# Bug F11: open.
# Symptom: "held_out was lost with a disk, and its command has now made another"
"""An actor that asks for pickles has a command write a large file on its machine's disk, and the machine dies. The
command runs again, and makes another, so the actor dies. Right: the same."""

from tools.shared_folder import *


@ray.remote(checkpoint="pickle")
class Dataset:
    def split(self):
        subprocess.run(f"shuf -i 1-1000 -n 4 > {OWN}/held_out; truncate -s 70M {OWN}/held_out", shell=True, check=True)

    def held_out(self):
        with open(f"{OWN}/held_out") as file:
            return [file.readline() for _ in range(4)]


def main():
    doomed = machines()[-1]
    dataset = on(doomed, Dataset).remote()
    get(dataset.split.remote())
    before = get(dataset.held_out.remote())
    kill(doomed)
    return differs(answer(dataset.held_out.remote()), before)


run(main)
