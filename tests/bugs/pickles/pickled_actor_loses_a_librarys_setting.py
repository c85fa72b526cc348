# Bug K1409: fixed.
"""An actor has pickles for a GPU. After its node's death the scheme that it had added to `urllib.parse` was gone, and
nothing was said."""

import urllib.parse

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=1)
class Server:
    def __init__(self):
        urllib.parse.uses_relative.append("s3")
        urllib.parse.uses_netloc.append("s3")

    def step(self):
        return urllib.parse.urljoin("s3://runs/", "first") == "s3://runs/first"


def main():
    start(3, 2, "--gpus", 1)
    server = Server.remote()
    get(server.__ray_ready__.remote())
    lose("Server")
    return differs(answer(server.step.remote()), True)


run(main)
