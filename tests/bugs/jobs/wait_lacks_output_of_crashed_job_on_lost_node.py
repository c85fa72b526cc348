# Bug O16: fixed.
"""A submitted script prints its progress, and crashes each time. Its machine is then lost. `upwell wait` shows the
error, but none of the output. It should show both."""

from tools.commands import *

JOB = """
    import os, pathlib, upwell

    pathlib.Path("node").write_text(upwell.get_runtime_context().get_node_id())
    print("epoch 1")
    os.abort()
"""


def main():
    up()
    job = command("submit", "--dir", DIR, script("job.py", JOB))[1].strip()
    assert command("wait", job, "--dir", DIR)[1] == "epoch 1\n"
    if not CONTROL:
        kill(*lines("node"))
        shutil.rmtree(WORK / "tmp" / f"upwell-output-{os.getuid()}")  # These nodes share a machine.
    return differs(command("wait", job, "--dir", DIR)[1], "epoch 1\n")


run(main)
