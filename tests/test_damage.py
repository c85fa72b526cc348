"""Large values whose files are damaged."""

import os
from pathlib import Path
from zlib import crc32

import pytest

import upwell
from support import on_node, until
from upwell import ObjectRef, get, put, remote
from upwell.exceptions import ObjectLostError

VALUE = bytes(range(256)) * 1024


@pytest.fixture
def stored(own_cluster):
    """A ref whose bytes are on three disks, and in no node's memory."""
    own_cluster.up(3, 1)
    with upwell.init(own_cluster.address):
        written = put(VALUE).hex()
    own_cluster.down()
    own_cluster.command("up")
    upwell.init(own_cluster.address)
    until(lambda: all(len(shard["backups"]) == 2 for shard in own_cluster.status()["shards"]))
    return ObjectRef.from_hex(written)


def files_of(node):
    return [path for path in Path(node["dir"], "blobs").iterdir() if not path.suffix]


def damage(node):
    (path,) = files_of(node)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"rot", len(VALUE) // 2)
    return path


def test_a_damaged_value_costs_no_worker_and_no_retry(own_cluster, stored):
    @remote(max_restarts=0, num_cpus=0)
    class Reader:
        def read(self, value=b""):
            return os.getpid(), crc32(value)

    primary, backup, _ = own_cluster.nodes()
    reader = Reader.options(**on_node(primary["id"])).remote()
    pid, _ = get(reader.read.remote())
    damage(primary)
    damage(backup)
    assert get(reader.read.remote(stored)) == (pid, crc32(VALUE))
    assert get(remote(max_retries=0, **on_node(backup["id"]))(lambda value: value).remote(stored)) == VALUE


def test_damage_to_each_copy_in_turn_is_mended_though_nobody_reads_it(own_cluster, stored):
    written = stored.hex()
    upwell.shutdown()

    def damage_while_down(node):
        own_cluster.down()
        damaged = damage(node)
        own_cluster.command("up")
        until(lambda: files_of(node) and not damaged.exists())

    for node in own_cluster.nodes():
        damage_while_down(node)
    upwell.init(own_cluster.address)
    assert get(ObjectRef.from_hex(written)) == VALUE


def test_a_value_that_is_damaged_on_every_copy_fails_as_lost(own_cluster, stored):
    nodes = own_cluster.nodes()
    for node in nodes:
        damage(node)
    for ref in [stored, *(remote(max_retries=0, **on_node(node["id"]))(lambda _: 0).remote(stored) for node in nodes)]:
        with pytest.raises(ObjectLostError):
            get(ref)
    assert get(put(VALUE)) == VALUE
