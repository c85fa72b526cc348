# Bug F2: fixed.
"""A task removes old checkpoints with os.walk, and leaves out the folder "best" by pruning `dirs`. Its replay
ignores the pruning, and removes the best checkpoint too. No warning. Right: that file is still there."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def clean(root, ledger):
    for place, dirs, names in os.walk(root):
        dirs[:] = sorted(name for name in dirs if name != "best")
        for name in names:
            os.remove(os.path.join(place, name))
        ray.get(ledger.add.remote(place))
        if place.endswith("run1"):
            pause()
    return "done"


def main():
    start()
    root = folder("runs")
    for name in "best", "run1", "run2":
        (root / name).mkdir()
        (root / name / "model.pt").write_text(name)
    job = clean.remote(root, Ledger.remote())
    pause.kill_node()
    return differs(
        "result and files left", (outcome(job), [path.parent.name for path in root.glob("*/*")]), ("done", ["best"])
    )


run(main)
