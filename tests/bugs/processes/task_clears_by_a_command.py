# Bug F1: fixed.
"""A task empties its output folder with a shell command, and has children fill it. The replay runs the command
again, although its answer is in the log, and their files are gone. Right: all 20 files are there."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def build(out, i):
    (out / f"{i}.o").write_text(str(i))


@ray.remote
def build_all(out):
    subprocess.run("rm -f *.o", shell=True, cwd=out, check=True)
    ray.get([build.remote(out, i) for i in range(10)])
    pause()
    ray.get([build.remote(out, i) for i in range(10, 20)])
    return "done"


def main():
    start()
    out = folder("build")
    job = build_all.remote(out)
    pause.kill_node()
    return differs("result and files", (outcome(job), len(os.listdir(out))), ("done", 20))


run(main)
