# Bug K4: fixed.
"""An actor has pickles for a GPU. After its node's death the format that it had registered with `shutil` is gone, and
nothing is said. It should still be there."""

import shutil

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=1)
class Server:
    def __init__(self):
        shutil.register_archive_format("scene", print)

    def step(self):
        return "scene" in dict(shutil.get_archive_formats())


def main():
    start(3, 2, "--gpus", 1)
    server = Server.remote()
    get(server.__ray_ready__.remote())
    lose("Server")
    return differs(answer(server.step.remote()), True)


run(main)
