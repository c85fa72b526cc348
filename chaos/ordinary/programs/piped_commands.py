"""A task pipes each shard through sort and gzip into a file, removes the shard, and reports the file's size."""

import gzip
import subprocess
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def pack(folder, ledger):
    for shard in sorted(folder.glob("*.txt")):
        packed = shard.with_suffix(".gz")
        with open(packed, "wb") as output:
            first = subprocess.Popen(["sort", "-n", shard], stdout=subprocess.PIPE)
            second = subprocess.Popen(["gzip"], stdin=first.stdout, stdout=output)
            first.stdout.close()
            assert second.wait() == first.wait() == 0
        shard.unlink()
        time.sleep(0.2)
        ray.get(ledger.add.remote(packed.stat().st_size))


def main(trial):
    ledger = Ledger.remote()
    for n in range(60):
        (trial.folder / f"{n:02}.txt").write_text(f"{n + 1}\n{n}\n")
    trial.finish(pack.remote(trial.folder, ledger), ledger.size, node_of("pack"), worker_of("pack"), gap=5)
    files = sorted(trial.folder.iterdir())
    same(
        "shards", [gzip.decompress(file.read_bytes()) for file in files], [b"%d\n%d\n" % (n, n + 1) for n in range(60)]
    )
    same("sizes", trial.get(ledger.read.remote()), [file.stat().st_size for file in files])


if __name__ == "__main__":
    run(main)
