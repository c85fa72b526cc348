# Bug O16: fixed.
"""A submitted script prints its progress, and is stopped while it is in native code. Its machine's files are then
lost. `upwell wait` shows none of the output. It should."""

from tools.commands import *


def main():
    up(1)
    source = "import os\nprint('epoch 1')\nos.mkdir('printed')\nsum(range(10**15))"
    job = command("submit", "--dir", DIR, script("job.py", source))[1].strip()
    assert until((WORK / "printed").exists)
    time.sleep(0.5)
    command("stop", job, "--dir", DIR)
    shutil.rmtree(WORK / "tmp" / f"upwell-output-{os.getuid()}")
    return differs(command("wait", job, "--dir", DIR)[:2], (1, "epoch 1\n"))


run(main)
