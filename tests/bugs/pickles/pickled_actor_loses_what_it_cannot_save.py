# Bug K4: fixed.
"""An actor has pickles for a GPU, and registers a function of its own that has no pickle. After its node's death that
is gone, and nothing is said. It should still be there."""

import shutil
import socket

from harness import *
from tools.checkpoints import *


class Archiver:
    def __init__(self):
        self.link = socket.socket()

    def __call__(self):
        pass


@ray.remote(num_gpus=1)
class Server:
    def __init__(self):
        shutil.register_archive_format("scene", Archiver())

    def step(self):
        return "scene" in dict(shutil.get_archive_formats())


def main():
    start(3, 2, "--gpus", 1)
    server = Server.remote()
    get(server.__ray_ready__.remote())
    lose("Server")
    return differs(answer(server.step.remote()), True)


run(main)
