# Bug F98: fixed.
"""Debian's `tempfile` keeps `shutil.rmtree` under a name of its own. There a task that has used a `TemporaryDirectory`
raises in its replay, as it removes the folder. Right: it returns."""

from harness import *
from tools.pauses import *

AS_ON_DEBIAN = """
import shutil, tempfile, types
tempfile._rmtree = shutil.rmtree
tempfile._shutil = types.SimpleNamespace(rmtree=lambda *args, **keywords: tempfile._rmtree(*args, **keywords))
"""

pause = Pause(DIR)


@ray.remote
def work(home, ledger):
    with tempfile.TemporaryDirectory(dir=home) as scratch:
        Path(scratch, "part").write_text("part")
    ray.get(ledger.add.remote(0))
    pause()
    return "done"


def main():
    with tempfile.TemporaryDirectory() as site:
        Path(site, "sitecustomize.py").write_text(AS_ON_DEBIAN)
        os.environ["PYTHONPATH"] = os.pathsep.join([site, os.environ.get("PYTHONPATH", "")])
        start()
        task = work.remote(home := folder("home"), Ledger.remote())
        pause.wait()
        for number in range(30):  # Or the new folder might have the old one's inode.
            (home / str(number)).mkdir()
        pause.kill_worker()
        return differs("result", outcome(task), "done")


run(main)
