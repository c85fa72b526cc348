# Bug F7420: fixed.
"""A task fills a temporary folder and renames it, and its worker dies in the very act. The replay renamed its scratch
onto the result, which raised. Right: it returns, and the folder is published."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


def pause_in_the_act(frame, event, argument):
    """Once the rename has been made, and before its outcome is saved."""
    if event == "call" and frame.f_code.co_name == "_sync":
        pause()


@ray.remote
def publish(root):
    Path(draft := tempfile.mkdtemp(dir=root), "weights").write_text("0.97")
    sys.setprofile(pause_in_the_act)
    os.rename(draft, root / "model")
    sys.setprofile(None)


def main():
    start()
    published = publish.remote(root := folder("out"))
    pause.kill_worker()
    got = outcome(published), sorted(str(it.relative_to(root)) for it in root.rglob("*"))
    return differs("its result and files", got, (None, ["model", "model/weights"]))


run(main)
