# Bug F1500: fixed.
"""An actor archives a folder with a `copy_function` that lists what it has copied. After its node's death the list was
empty. Right: it has the three names."""

from tools.answers import *


@ray.remote
class Archive:
    def __init__(self):
        self.names = []

    def copy(self, source, target):
        self.names.append(os.path.basename(source))
        return shutil.copy2(source, target)

    def add(self, source, target):
        shutil.copytree(source, target, copy_function=self.copy)

    def listed(self):
        return sorted(self.names)


def main():
    start()
    os.mkdir(source := f"{DIR}/episodes")
    for name in "abc":
        Path(source, name).write_text(name)
    archive = Archive.remote()
    get(archive.add.remote(source, f"{DIR}/archive"))
    kill(node_of("actors", "Archive"))
    return differs(answer(archive.listed.remote()), list("abc"))


run(main)
