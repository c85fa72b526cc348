# Bug R2353: fixed.
"""A task catches a failed `get`, and passes `traceback.format_exc()` to a child that appends to a report. After an
upgrade the text differs, since Upwell's frames are now left out, so the finished child runs again."""

from tools.operating import *

SCRIPT = """
import os, time, traceback

@ray.remote
def rollout(steps):
    return 1 / steps

@ray.remote
def report(text, book):
    with open(book, "a") as file:
        file.write("reported ")

@ray.remote
def evaluate(book):
    try:
        ray.get(rollout.remote(0))
    except ZeroDivisionError:
        ray.get(report.remote(traceback.format_exc(), book))
    open(f"{book}.began", "w").close()
    while not os.path.exists(f"{book}.go"):
        time.sleep(0.2)
    open(f"{book}.ended", "w").close()

evaluate.remote(os.path.abspath("book"))
"""


def main():
    cluster = Upgradable().up()
    cluster.script(SCRIPT)
    assert until(Path("book.began").exists)
    cluster.upgrade()
    Path("book.go").touch()
    assert until(Path("book.ended").exists)
    return differs(Path("book").read_text().split(), ["reported"])


run(main)
