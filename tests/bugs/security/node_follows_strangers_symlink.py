# Bug X2: fixed.
"""Another user makes the folder that `upwell node --dir` is about to use, with a link in it to one of the victim's
files. The node overwrites that file, and keeps its data in a folder that the other user owns. It should refuse the
folder."""

from tools.strangers import *


def plant(folder, victim):
    folder.mkdir(mode=0o777)
    (folder / "id.draft").symlink_to(victim)


def main():
    folder, thesis = SHARED / "upwell", WORK / "thesis.tex"
    thesis.write_text("three years of work")
    if not CONTROL:
        as_stranger(plant, folder, thesis)
    node = launch(UPWELL, "node", "--dir", folder, "--listen", "127.0.0.1:7733", "--copies", 1, "--cpus", 1)
    time.sleep(4)
    is_theirs = node.poll() is None and folder.stat().st_uid == NOBODY
    print(f"the victim's file holds {thesis.read_text()!r}; the node runs in the other user's folder: {is_theirs}")
    return thesis.read_text() != "three years of work" or is_theirs


run(main)
