# Bug F358: fixed.
# It needs spare cores.
"""A task with 300 open files forks two children, which each use a socket and append. A replay appended again."""

from harness import *
from tools.pauses import *

import multiprocessing
import urllib.request


def work(path, url):
    urllib.request.urlopen(url).read()
    with open(path, "a") as file:
        file.write("x")
    time.sleep(0.2)


@ray.remote
def job(root, url, pause):
    held = [open(os.__file__) for _ in range(300)]
    children = [multiprocessing.get_context("fork").Process(target=work, args=(f"{root}/{i}", url)) for i in range(2)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    pause()
    return len(held)


def main():
    start(1)
    _, url = serve(lambda *_: "hi")
    ref = job.remote(str(root := folder("out")), url, pause := Pause(folder("pause")))
    pause.kill_worker()
    return differs("result and files", (outcome(ref, 10), [it.read_text() for it in root.iterdir()]), (300, ["x", "x"]))


run(main)
