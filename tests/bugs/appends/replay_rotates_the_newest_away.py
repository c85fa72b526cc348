# Bug F351: fixed.
"""A task renames its model, writes a new one, and then archives the old one, after a savepoint, or removes it. Its
replay renamed the new one, and removed that. Right: the newest model is still there."""

from harness import *
from tools.pauses import *
import ctypes


@ray.remote(num_cpus=0)
def step():
    return "v2"


def save(path, text):
    with open(path, "w") as file:
        file.write(text)


@ray.remote
def train(root, pause, removes):
    save(f"{root}/model.prev", "v0")
    save(f"{root}/model", "v1")
    if not removes:
        ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(8), 8, 0)  # As a native library that seeds itself does.
    weights = ray.get(step.remote())
    os.replace(f"{root}/model", f"{root}/model.prev")
    save(f"{root}/model", weights)
    os.remove(f"{root}/model.prev") if removes else os.rename(f"{root}/model.prev", f"{root}/archived")
    pause()
    return "done"


def main():
    start(1)
    got = []
    for removes in False, True:
        root = folder(f"out-{removes}")
        ref = train.remote(str(root), pause := Pause(folder(f"pause-{removes}")), removes)
        pause.kill_worker()
        got += [outcome(ref), {it.name: it.read_text() for it in root.iterdir()}]
    return differs("results and files", got, ["done", {"model": "v2", "archived": "v1"}, "done", {"model": "v2"}])


run(main)
