# Bug F1: fixed.
"""A task empties its output folder, and has children fill it. Its node dies. The replay empties the folder again,
but does not run the children again, so their files are gone for good. Right: all 20 files are there."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def render(out, i):
    (out / f"{i}.txt").write_text(f"frame {i}")


@ray.remote
def render_all(out):
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir()
    ray.get([render.remote(out, i) for i in range(10)])
    pause()
    ray.get([render.remote(out, i) for i in range(10, 20)])
    return "done"


def main():
    start()
    out = folder("frames")
    job = render_all.remote(out)
    pause.kill_node()
    return differs("result and files", (outcome(job), len(os.listdir(out))), ("done", 20))


run(main)
