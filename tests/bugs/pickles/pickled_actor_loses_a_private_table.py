# Bug K4: fixed.
"""An actor has pickles for a GPU. After its node's death the namespace that it had registered with `ElementTree` is
gone, and nothing is said. It should still be there."""

from xml.etree import ElementTree

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=1)
class Server:
    def __init__(self):
        ElementTree.register_namespace("scene", "urn:scenes")

    def step(self):
        return ElementTree.tostring(ElementTree.Element("{urn:scenes}room")).startswith(b"<scene:room")


def main():
    start(3, 2, "--gpus", 1)
    server = Server.remote()
    get(server.__ray_ready__.remote())
    lose("Server")
    return differs(answer(server.step.remote()), True)


run(main)
