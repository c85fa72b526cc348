# Bug C1100: fixed.
"""P1, B1, B2: once `remote()` has returned an ID, the task is saved and its result comes. No fault.

A script that is connected to a cluster has a `logging` handler that buffers records and uploads them by a task.
Python flushes it at exit. `remote()` and even `hex()` return, and the script exits with 0 and no warning, but the
task never runs: it went to a new private node, which ended with the script. The task should run, or `remote()`
should refuse. The control flushes in the script's last line."""

from tools.projects import *

MAIN = """
    import logging.handlers, pathlib, sys, time
    import upwell

    upwell.init(sys.argv[1])

    @upwell.remote
    def upload(path, lines):
        time.sleep(2)
        path.write_text(repr(lines))

    class Uploader(logging.handlers.BufferingHandler):
        def flush(self):
            if lines := [record.getMessage() for record in self.buffer]:
                upload.remote(pathlib.Path("uploaded").absolute(), lines).hex()
                print("accepted")
            super().flush()

    logging.getLogger().addHandler(handler := Uploader(100))
    logging.warning("the final score is 42")
    if sys.argv[2] == "True":
        handler.flush()
"""


def main():
    address = up(3, 1)
    folder = project({"main.py": MAIN})
    is_accepted, deadline = last_line(folder, address, CONTROL) == "accepted", time.time() + 12
    while is_accepted and not (folder / "uploaded").exists() and time.time() < deadline:
        time.sleep(0.1)
    fate = "was accepted and never ran" if is_accepted and not (folder / "uploaded").exists() else "ran or was refused"
    return differs(f"a task that {fate}", "a task that ran or was refused")


run(main)
