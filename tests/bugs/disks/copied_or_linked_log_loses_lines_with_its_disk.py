# Bug F7029: fixed.
"""LOST data, in silence. One ordinary fault: a machine dies. One actor clones its trial's folder by
`shutil.copytree`, as population-based training does, and goes on appending to the clone's progress file. Another
appends through a link called `latest`. Both are recovered on another machine, and their files there lack rows.
Right: all of them. `shutil.copy2` and a hard link fail alike. The control kills no machine.
"""

from tools.ext4_machines import *


@ray.remote
class Trial:
    def __init__(self, folder):
        self.folder = folder
        os.makedirs(folder)

    def train(self, steps):
        for step in steps:
            with open(f"{self.folder}/progress.csv", "a") as file:
                print(f"{step:02},0.5", file=file)

    def clone(self, folder):
        self.folder = shutil.copytree(self.folder, folder)

    def link(self, name):
        os.symlink(self.folder, name)
        self.folder = name

    def steps(self):
        return [int(line[:2]) for line in Path(self.folder, "progress.csv").read_text().splitlines()]


def main():
    machines()
    trials = cloned, linked = [Trial.options(**on(2)).remote(f"{LOCAL}/trial{number}") for number in range(2)]
    get([it.train.remote(range(5)) for it in trials])
    get([cloned.clone.remote(f"{LOCAL}/clone"), linked.link.remote(f"{LOCAL}/latest")])
    get([it.train.remote(range(5, 12)) for it in trials])
    if not CONTROL:
        kill_machine(2)
    found = get([it.steps.remote() for it in trials])
    return differs(
        "steps that the clone lacks, and the link", [sorted(set(range(12)) - set(it)) for it in found], [[], []]
    )


run(main)
