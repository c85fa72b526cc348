# Bug K4: fixed.
"""An actor has pickles for a GPU. After its node's death the domain that it had given to `gettext` is gone, and
nothing is said. It should still be there."""

import gettext

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=0 if CONTROL else 1)
class Server:
    def __init__(self):
        gettext.textdomain("scenes")

    def step(self):
        return gettext.textdomain() == "scenes"


def main():
    start(3, 2, "--gpus", 1)
    server = Server.remote()
    get(server.__ray_ready__.remote())
    lose("Server")
    return differs(answer(server.step.remote()), True)


run(main)
