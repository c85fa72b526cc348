# Bug O6: fixed.
"""A submitted script prints 40 MB, works on, and is restored from a savepoint when its node dies. `submit --wait`
shows nothing that it prints from then on. It should show the last line."""

from tools.commands import *


def main():
    up()
    name = script(
        "train.py",
        """
        import time
        from pathlib import Path

        for line in range(400):
            print("x" * 100_000)
        for second in range(26):
            Path("progress").write_text(str(second))
            end = time.monotonic() + 1
            while time.monotonic() < end:
                sum(range(1_000_000))
        print("final accuracy 0.93")
    """,
    )
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", name)
    node = until(lambda: lines("progress")) and node_of("actors", "Script")
    until(lambda: lines("progress") == ["22"], 60)
    kill(node)
    status, out, _ = finish(job, 90)
    print(f"status {status}; the output ends with {out[-20:]!r}, expected the final accuracy")
    return status != 0 or not out.endswith("final accuracy 0.93\n")


run(main)
