# Bug F250: fixed.
"""A task makes a staging folder, has a savepoint, has native code write in the folder, and renames it. Its worker dies
after that, or in the very act. The restored task missed the folder. Right: it returns, and the folder is published."""

from harness import *
from tools.pauses import *

import ctypes


@ray.remote(num_cpus=0)
def compute():
    return b"weights"


class InTheAct:
    """Pauses once the rename has been made, and before its outcome is saved."""

    def __init__(self, target, pause):
        self.target, self.pause = target, pause

    def __call__(self, frame, event, argument):
        if event == "call" and frame.f_code.co_name == "_sync" and frame.f_locals["self"]._path == self.target:
            self.pause()


@ray.remote
def publish(root, pause, is_in_act):
    libc = ctypes.CDLL(None)
    os.mkdir(staging := f"{root}/model.partial")
    libc.getrandom(ctypes.create_string_buffer(8), 8, 0)  # As a native library that seeds itself does.
    data = ray.get(compute.remote())
    descriptor = libc.open(f"{staging}/w".encode(), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    assert libc.write(descriptor, data, len(data)) == len(data)
    libc.close(descriptor)
    sys.setprofile(InTheAct(f"{root}/model", pause) if is_in_act else None)
    os.rename(staging, f"{root}/model")
    sys.setprofile(None)
    pause()
    return "published"


def main():
    start()
    got = []
    for is_in_act in False, True:
        root, pause = folder(f"out-{is_in_act}"), Pause(folder(f"pause-{is_in_act}"))
        ref = publish.remote(str(root), pause, is_in_act)
        pause.kill_worker()
        got.append((outcome(ref), sorted(str(it.relative_to(root)) for it in root.rglob("*"))))
    return differs("results and files", got, [("published", ["model", "model/w"])] * 2)


run(main)
