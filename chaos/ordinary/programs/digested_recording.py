"""A recorder writes frames to an open binary file, and keeps a running digest and their offsets."""

import hashlib

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


@ray.remote
class Camera:
    def __init__(self, path):
        self.file, self.digest = path.open("wb"), hashlib.sha256()

    def capture(self):
        compute(0.02)
        frame, offset = np.random.bytes(700), self.file.tell()
        self.file.write(frame)
        self.digest.update(frame)
        return offset, frame

    def close(self):
        self.file.close()
        return self.digest.hexdigest()


def main(trial):
    camera = Camera.remote(trial.folder / "video.raw")
    told = trial.drive(lambda _: camera.capture.remote(), node_of("Camera"), worker_of("Camera"), gap=150)
    video = b"".join(frame for _, frame in told)
    same("offsets", [offset for offset, _ in told], range(0, len(video), 700))
    assert trial.get(camera.close.remote()) == hashlib.sha256(video).hexdigest(), "the digest differs"
    assert (trial.folder / "video.raw").read_bytes() == video, "the file differs"


if __name__ == "__main__":
    run(main)
