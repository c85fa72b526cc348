# Bug O11: fixed.
"""A script ends with `os._exit(0)`, as one does to get past a library that hangs at exit. `upwell submit --wait`
takes that for a crash: it runs the script four times, shows none of its output and exits with 1. It should show the
output, and exit with 0."""

from tools.commands import *


def main():
    up()
    name = script(
        "train.py",
        """
        import os

        with open("runs", "a") as runs:
            runs.write("once\\n")
        print("final accuracy 0.93", flush=True)
        os._exit(0)
    """,
    )
    status, out, _ = command("run", "--dir", DIR, name) if CONTROL else command("submit", "--dir", DIR, "--wait", name)
    runs = len(lines("runs"))
    print(f"status {status}, output {out!r}, {runs} runs; expected 0, the accuracy and 1 run")
    return (status, out, runs) != (0, "final accuracy 0.93\n", 1)


run(main)
