"""A task augments images with Pillow, packs them as gzipped tar shards in memory, and registers each one's digest."""

import hashlib
import io
import random
import tarfile
import time
import uuid

import numpy as np
from PIL import Image, ImageEnhance

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


def photograph():
    image = Image.fromarray(np.random.randint(256, size=(32, 32, 3), dtype=np.uint8)).rotate(random.uniform(-20, 20))
    png = io.BytesIO()
    ImageEnhance.Contrast(image).enhance(random.uniform(0.5, 1.5)).save(png, "PNG")
    return png.getvalue()


@ray.remote
def pack(ledger):
    digests = []
    for _ in range(200):
        shard = io.BytesIO()
        with tarfile.open(fileobj=shard, mode="w:gz") as archive:
            for _ in range(4):
                png, member = photograph(), tarfile.TarInfo(f"{uuid.uuid4()}.png")
                member.size, member.mtime = len(png), time.time()
                archive.addfile(member, io.BytesIO(png))
        digests.append(hashlib.sha256(shard.getvalue()).hexdigest())
        ray.get(ledger.add.remote((digests[-1], ray.put(shard.getvalue()))))
        time.sleep(0.05)
    return digests


def main(trial):
    ledger = Ledger.remote()
    digests = trial.finish(pack.remote(ledger), ledger.size, node_of("pack"), worker_of("pack"), gap=30)
    registered, shards = zip(*trial.get(ledger.read.remote()), strict=True)
    same("digests", registered, digests)
    same("shards", [hashlib.sha256(shard).hexdigest() for shard in trial.get(list(shards))], digests)


if __name__ == "__main__":
    run(main)
