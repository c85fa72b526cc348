# Bug F1511: fixed.
"""A task copies a file into a folder, and renames another out of its own. Right: each folder that has changed is
synced. No power cut would show that on ext4, where any sync saves them all."""

from harness import *
from tools.traced_sweep import calls_of


def copy_and_rename(here, there):
    for name in "copies", "source":
        (here / name).mkdir()
    (here / "source" / "model").write_text("weights")
    yield
    shutil.copy(here / "source" / "model", here / "copies")
    yield os.rename(here / "source" / "model", there / "model")


def main():
    start()
    calls = calls_of(copy_and_rename, [DIR] * 3)
    synced = {os.path.basename(it) for it in calls if it.startswith("fsync")}
    return differs({"copies", "source", "copy_and_rename-task-0.1"} - synced, set())


run(main)
