"""A reader streams demonstrations out of an open tar archive, epoch after epoch."""

import io
import os
import tarfile
import zlib

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


@ray.remote
class Demonstrations:
    def __init__(self, path):
        self.stream = self.read(path)

    def read(self, path):
        while True:
            with tarfile.open(path, "r|gz") as archive:
                for member in archive:
                    yield zlib.crc32(archive.extractfile(member).read())

    def next(self):
        compute(0.02)
        return next(self.stream)


def main(trial):
    path, blobs = trial.folder / "demos.tgz", [os.urandom(9000) for _ in range(230)]
    with tarfile.open(path, "w:gz") as archive:
        for i, blob in enumerate(blobs):
            member = tarfile.TarInfo(str(i))
            member.size = len(blob)
            archive.addfile(member, io.BytesIO(blob))
    reader = Demonstrations.remote(path)
    told = trial.drive(lambda _: reader.next.remote(), node_of("Demonstrations"), worker_of("Demonstrations"), gap=150)
    same("sums", told, [zlib.crc32(blobs[i % 230]) for i in range(len(told))])


if __name__ == "__main__":
    run(main)
