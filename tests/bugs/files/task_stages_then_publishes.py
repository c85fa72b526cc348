# Bug F1: fixed.
"""A task writes a file into a staging folder, which a child then renames. The replay opens the file for writing
again, finds no folder, and the task fails. Right: it finishes, and the file is where the child put it."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def publish(staging):
    return staging.rename(staging.with_name("release"))


@ray.remote
def release(staging):
    (staging / "manifest.txt").write_text("version 1")
    published = ray.get(publish.remote(staging))
    pause()
    return (published / "manifest.txt").read_text()


def main():
    start()
    job = release.remote(folder("staging"))
    pause.kill_node()
    return differs("manifest", outcome(job), "version 1")


run(main)
