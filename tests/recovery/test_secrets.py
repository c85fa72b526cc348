"""Tasks whose outputs rest on a secret, which must reach no disk."""

import hashlib
import os
import signal
import subprocess

import pytest

import upwell
from recovery.pauses import kill_paused, pause_once
from support import here, is_running, on_node, until
from upwell import get, remote
from upwell.exceptions import NondeterminismError

PIECE_BYTES = 32


@remote(num_cpus=0)
class Book:
    rows = ()

    def add(self, row):
        self.rows += (row,)

    def read(self):
        return self.rows


@remote(num_cpus=0)
def enter(books, row):
    get(get(books[0]).add.remote(row))


@remote
def sign(books, folder):
    with upwell.unrecorded():
        key = os.urandom(1 << 16)  # An image is compressed, but none of these bytes can be.
    for number in range(4):
        get(enter.remote(books, row := (number, hashlib.sha256(key).hexdigest())))
        yield row
        if number == 1:
            pause_once(folder)
    yield bytes(byte ^ 1 for byte in key)


@pytest.fixture
def signing(own_cluster, tmp_path):
    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    book, node = Book.options(**on_node(here())).remote(), own_cluster.other_node()
    hidden = remote(num_cpus=0)(lambda: book).remote()  # So nothing shows that the children make calls.
    items = sign.options(**on_node(node["id"], soft=True)).remote([hidden], tmp_path)
    first = [get(next(items)) for _ in range(2)]
    until((tmp_path / "pid").is_symlink)
    return book, node, first, items


@pytest.mark.parametrize("victim", ["worker", "node"])
def test_it_goes_on_with_the_same_secret_which_no_disk_has(own_cluster, signing, tmp_path, victim):
    book, node, first, items = signing
    stored = subprocess.run(
        ["find", own_cluster.directory, "-type", "f", "-exec", "cat", "{}", "+"], stdout=subprocess.PIPE
    ).stdout
    if victim == "node":
        os.kill(node["pid"], signal.SIGKILL)
        (tmp_path / "killed").touch()
    else:
        kill_paused(tmp_path)
    *rows, flipped = first + get(list(items))
    key = bytes(byte ^ 1 for byte in flipped)
    assert rows == [(number, hashlib.sha256(key).hexdigest()) for number in range(4)] == list(get(book.read.remote()))
    assert rows[0][1].encode() in stored
    assert not any(key[at : at + PIECE_BYTES] in stored for at in range(0, len(key), 1 << 14))


def test_it_fails_and_repeats_nothing_once_every_node_has_lost_its_memory(own_cluster, signing, tmp_path):
    book, _, first, items = signing
    pids = [node["pid"] for node in own_cluster.nodes()]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            os.kill(pid, number)
    until(lambda: not any(map(is_running, pids)))
    (tmp_path / "killed").touch()
    own_cluster.command("up")
    with pytest.raises(NondeterminismError):
        get(next(items))
    assert list(get(book.read.remote())) == first
