"""Three nodes share a small disk. What does not fit is refused, and they all stay up."""

import contextlib
import os
import subprocess
import sys

import numpy as np
import pytest

import upwell
from support import PATIENCE_S, LocalCluster, until
from upwell.exceptions import OutOfDiskError

DISK_MB = 300
VALUE_MB = 8


def noise(seed, megabytes=VALUE_MB):
    return np.random.default_rng(seed).random(megabytes * 125_000)


@upwell.remote
def make(seed, megabytes=VALUE_MB):
    return noise(seed, megabytes)


@upwell.remote
def length(value):
    return len(value)


@upwell.remote(num_cpus=0, checkpoint="pickle")
class Hoarder:
    def __init__(self):
        self.hoard = []

    def grow(self, megabytes):
        self.hoard.append(noise(0, megabytes))
        return len(self.hoard)


def fill():
    refs = []
    with pytest.raises(OutOfDiskError, match="Drop refs"):
        while len(refs) < DISK_MB // VALUE_MB:
            refs.append(upwell.put(noise(len(refs))))
    return refs


def fill_and_empty():
    hoarder = Hoarder.remote()
    assert upwell.get(hoarder.grow.remote(0)) == 1
    refs = fill()
    assert len(refs) > 2

    results = [make.options(scheduling_strategy="SPREAD").remote(seed) for seed in range(3)]
    assert upwell.get(hoarder.grow.remote(DISK_MB // 3)) == 2
    with pytest.raises(OutOfDiskError):
        length.remote(noise(0))
    for result in results:
        with pytest.raises(OutOfDiskError):
            upwell.get(result, timeout=PATIENCE_S)
    assert upwell.get([length.remote(ref) for ref in refs]) == [VALUE_MB * 125_000] * len(refs)
    assert all(np.array_equal(upwell.get(ref), noise(seed)) for seed, ref in enumerate(refs))

    count = len(refs)
    del refs
    assert len(fill()) >= count - 1
    assert upwell.get(hoarder.grow.remote(0)) == 3


def race_for_the_room():
    """Every node takes in large values at once, each on the strength of room that the others are about to use."""
    results = [make.options(scheduling_strategy="SPREAD").remote(seed, 40) for seed in range(6)]
    with upwell.batch():
        results += [upwell.put(noise(seed)) for seed in range(12)]
    made = 0
    for result in results:
        with contextlib.suppress(OutOfDiskError):
            made += len(upwell.get(result, timeout=PATIENCE_S)) > 0
    assert 0 < made < len(results)


def show_that_it_is_full(cluster, folder):
    def is_full_once_topped_up():
        """Values that were dropped just before may still be being deleted."""
        status = os.statvfs(folder)
        if (spare_bytes := status.f_bavail * status.f_frsize - 100_000_000) > 0:
            os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, spare_bytes)
        return all(node["disk_is_full"] for node in cluster.nodes()) and "disks are full" in cluster.command("status")

    with open(f"{folder}/ballast", "wb") as ballast:
        until(is_full_once_topped_up)


def on_a_small_disk(folder):
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m,mode=700", "small", folder], check=True)
    cluster = LocalCluster(f"{folder}/cluster")
    cluster.up(3, 2)
    try:
        pids = [node["pid"] for node in cluster.nodes()]
        with upwell.init(cluster.address):
            fill_and_empty()
            race_for_the_room()
            until(lambda: not any(node["disk_is_full"] for node in cluster.nodes()))
            show_that_it_is_full(cluster, folder)
        assert [(node["pid"], node["state"]) for node in cluster.nodes()] == [(pid, "ready") for pid in pids]
    finally:
        cluster.down()


def test_what_does_not_fit_is_refused_and_dropping_refs_makes_room_again(tmp_path):
    # Only in a namespace of its own may anyone mount a file system.
    command = [
        "unshare",
        "--map-root-user",
        "--mount-proc",
        "--pid",
        "--kill-child",
        sys.executable,
        __file__,
        tmp_path,
    ]
    done = subprocess.run(command, capture_output=True, text=True, timeout=1.5 * PATIENCE_S)
    assert done.returncode == 0, done.stderr
    assert "A checkpoint of Hoarder was skipped" in done.stderr


if __name__ == "__main__":
    on_a_small_disk(sys.argv[1])
