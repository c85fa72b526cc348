"""An actor writes each scene to a temporary folder, runs a tool on it, and keeps what the tool printed."""

import hashlib
import random
import subprocess
import tempfile
from pathlib import Path

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Compiler:
    def __init__(self):
        self.digests = []

    def build(self, i):
        with tempfile.TemporaryDirectory() as folder:
            scene = Path(folder, "scene.xml")
            scene.write_text(f"<scene id='{i}' friction='{random.random()}'/>")
            self.digests.append(subprocess.check_output(["sha1sum", scene], text=True).split()[0])
            return scene.read_text(), self.digests[-1]

    def history(self):
        return self.digests


def main(trial):
    compiler = Compiler.remote()
    scenes, digests = zip(*trial.drive(compiler.build.remote, node_of("Compiler")), strict=True)
    same("digests", digests, [hashlib.sha1(scene.encode()).hexdigest() for scene in scenes])
    same("history", trial.get(compiler.history.remote()), digests)


if __name__ == "__main__":
    run(main)
