# Bug X1: fixed.
"""A driver works in /tmp/run. Another machine has no such folder, until another user makes one there. Tasks on that
machine then work in it, and so load that user's `model.pkl`. They should stay out of it."""

from tools.strangers import *


@ray.remote
def finds_model():
    return os.path.exists("model.pkl")


def plant(folder):
    folder.mkdir()
    (folder / "model.pkl").touch()


def main():
    address, folder = up(1, 1), SHARED / "run"
    folder.mkdir()
    os.chdir(folder)
    ray.init(address=address)
    # From here on this stands for the other machine.
    folder.rename(WORK / "run")
    if not CONTROL:
        assert as_stranger(plant, folder) is None
    return differs(get(finds_model.remote()), False)


run(main)
