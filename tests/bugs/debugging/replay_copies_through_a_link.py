# Bug F174: fixed.
"""A task's temporary folder has a link to an archive, and it moves a batch there. A new batch comes, and its worker
dies. The replay copies the new batch over the archived one, which should be left alone."""

from tools.placement import *


@ray.remote
def archive(root):
    with tempfile.TemporaryDirectory(dir=root) as work:
        os.symlink(f"{root}/archive", f"{work}/out")
        os.rename(f"{root}/inbox", f"{work}/out/monday")
    with ray.unrecorded():
        if not os.path.lexists(f"{root}/pid"):
            os.symlink(str(os.getpid()), f"{root}/pid")
            time.sleep(3)


def main():
    start(1)
    root = Path(folder_with({"inbox/rows": "old", "archive/index": ""}))
    task = archive.remote(str(root))
    assert until((root / "pid").is_symlink)
    (root / "inbox").mkdir()
    (root / "inbox/rows").write_text("new")
    if not CONTROL:
        os.kill(int(os.readlink(root / "pid")), signal.SIGKILL)
    get(task)
    return differs({it.parent.name: it.read_text() for it in root.rglob("rows")}, {"inbox": "new", "monday": "old"})


run(main)
