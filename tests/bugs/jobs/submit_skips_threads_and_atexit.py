# Bug O1: fixed.
"""A script saves its model from a thread and its summary from `atexit`, and `python` waits for both. Under `upwell
submit --wait` it exits with 0, and neither file is ever written."""

from tools.commands import *


def main():
    up()
    name = script(
        "train.py",
        """
        import atexit, threading, time
        from pathlib import Path

        def save_model():
            time.sleep(2)
            Path("model").write_text("weights")

        atexit.register(Path("summary").write_text, "done")
        threading.Thread(target=save_model).start()
    """,
    )
    status, _, _ = command("run", "--dir", DIR, name) if CONTROL else command("submit", "--dir", DIR, "--wait", name)
    saved = lines("model") + lines("summary")
    time.sleep(4)
    print(
        f"status {status}; saved {saved} when it ended and {lines('model') + lines('summary')} later; expected "
        f"both files"
    )
    return (status, saved) != (0, ["weights", "done"])


run(main)
