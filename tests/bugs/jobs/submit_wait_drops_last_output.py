# Bug O6: fixed.
"""A submitted script resumes from its own checkpoint file after its node dies, so its second run prints less than
its first. `submit --wait` exits with 0 and never shows the last line, which has the answer."""

from tools.commands import *


def main():
    up()
    name = script(
        "train.py",
        """
        import os, time

        checkpoint = os.open("epoch", os.O_RDWR | os.O_CREAT)
        for epoch in range(int(os.read(checkpoint, 2) or 0), 20):
            time.sleep(0.2)
            print(f"epoch {epoch} is done")
            os.pwrite(checkpoint, b"%2d" % (epoch + 1), 0)
        print("final accuracy 0.93")
    """,
    )
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", name)
    node = until(lambda: lines("epoch")) and node_of("actors", "Script")
    until(lambda: int(lines("epoch")[0]) >= 15)
    kill(node)
    status, out, _ = finish(job)
    print(f"status {status}; the last line is {out.splitlines()[-1:]}, expected the final accuracy")
    return status != 0 or not out.endswith("final accuracy 0.93\n")


run(main)
