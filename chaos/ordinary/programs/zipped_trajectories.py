"""A recorder keeps a zip archive open, and adds a member for each trajectory."""

import json
import zipfile

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


@ray.remote
class Archivist:
    def __init__(self, path):
        self.archive = zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED)

    def add(self, i):
        compute(0.02)
        self.archive.writestr(f"{i}.json", json.dumps([i] * 40))
        return len(self.archive.namelist())

    def close(self):
        self.archive.close()


def main(trial):
    archivist = Archivist.remote(trial.folder / "all.zip")
    told = trial.drive(archivist.add.remote, node_of("Archivist"), gap=150)
    trial.get(archivist.close.remote())
    same("counts", told, range(1, len(told) + 1))
    with zipfile.ZipFile(trial.folder / "all.zip") as archive:
        same("members", [json.loads(archive.read(name))[0] for name in archive.namelist()], range(len(told)))


if __name__ == "__main__":
    run(main)
