"""A job that pauses at its fourth step, is edited, and is resumed with `--reload`."""

from tools.operators_cluster import *

CHECK = "def check(step):\n    if step == 3:\n        raise ValueError('bug')\n"


def mend(cluster, name, script, lab, edits):
    """What the script prints last, or "refused". `lab.check` is the bug, which is always mended."""
    write(f"{name}/train.py", "import upwell as ray\nimport lab\n" + textwrap.dedent(script))
    write(f"{name}/lab.py", textwrap.dedent(lab) + CHECK)
    cluster.must("submit", "--name", name, "--pause-on-error", "--working-dir", name, "train.py")
    assert cluster.reaches(name, "paused", seconds=90), cluster.must("logs", name)
    for file, old, new in [("lab.py", "raise ValueError('bug')", "pass"), *edits]:
        edit(f"{name}/{file}", old, new)
    status, said = cluster.upwell("resume", name, "--reload")
    if status:
        assert "stays paused" in said, said
        return "refused"
    assert cluster.reaches(name, "ended"), cluster.must("logs", name)
    after = cluster.must("logs", name).rpartition("goes on with your edits.")[2].strip()
    print(f"{name}: resume said {said!r}. The job's output since: {after!r}")
    return last_line(after)
