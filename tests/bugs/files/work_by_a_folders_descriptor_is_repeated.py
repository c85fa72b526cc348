# Bug F79: fixed.
"""A task counts files by `os.fwalk`, changes some by `dir_fd`, makes a call and loses its worker. Its replay counted
the files as they were by then, and appended its line again."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def sweep(root, ledger):
    sizes = [os.stat(name, dir_fd=inside).st_size for _, _, names, inside in os.fwalk(root) for name in names]
    top = os.open(root, os.O_RDONLY | os.O_DIRECTORY)
    with open("notes", "a", opener=lambda name, flags: os.open(name, flags, 0o600, dir_fd=top)) as notes:
        notes.write("line\n")
    os.mkdir("drafts", dir_fd=top)
    drafts = os.open("drafts", os.O_RDONLY | os.O_DIRECTORY, dir_fd=top)
    os.close(os.open("draft", os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=drafts))
    sizes += [entry.stat().st_size for entry in os.scandir(drafts)]
    os.rename("draft", "final", src_dir_fd=drafts, dst_dir_fd=top)
    os.rmdir("drafts", dir_fd=top)
    os.unlink("old/item", dir_fd=top)
    os.rmdir("old", dir_fd=top)
    ray.get(ledger.add.remote("swept"))
    pause()
    return sizes, sorted(os.listdir(top))


def main():
    start(1)
    root = folder("inbox")
    (root / "old").mkdir()
    (root / "old/item").write_text("abc")
    task = sweep.remote(root, Ledger.remote())
    pause.kill_worker()
    return differs("outcome", (get(task), (root / "notes").read_text()), (([3, 0], ["final", "notes"]), "line\n"))


run(main)
