# Bug F11: fixed.
"""An actor that asks for pickles has `shuf` write a held-out set on its machine's disk, and the machine dies. The
command ran again, and made another set. Right: the same."""

from tools.shared_folder import *


@ray.remote(checkpoint="pickle")
class Dataset:
    def split(self):
        subprocess.run(f"shuf -i 1-1000 -n 4 > {OWN}/held_out", shell=True, check=True)

    def held_out(self):
        return Path(OWN, "held_out").read_text().split()


def main():
    doomed = machines()[-1]
    dataset = on(doomed, Dataset).remote()
    get(dataset.split.remote())
    before = get(dataset.held_out.remote())
    kill(doomed)
    return differs(answer(dataset.held_out.remote()), before)


run(main)
