"""A recovery that finds another writer's record where its own was."""

import os
import struct

import pytest

from upwell._worker.replay import disks, logs, owned

MINE, THEIRS = (struct.pack("<QdffII", 10, at_s, 0, 0, 7, 1) for at_s in (1.1, 2.2))
"""Both begin with the byte of a newline."""


@pytest.mark.parametrize("was_interrupted", [False, True], ids=["former_file", "second_recovery"])
@pytest.mark.parametrize(
    ("there", "data", "expected"),
    [
        pytest.param(THEIRS, MINE, THEIRS + MINE, id="anothers_record"),
        pytest.param(MINE + THEIRS, MINE, MINE + THEIRS, id="own_record"),
        pytest.param(MINE[:5], MINE, MINE, id="torn_record"),
        pytest.param(b"a\nother\n", b"a\nb\n", b"a\nother\nb\n", id="lines"),
        pytest.param(b"\x1b[1m\xe9\t\r\nc\n", b"\x1b[1m\xe9\t\r\nb\n", b"\x1b[1m\xe9\t\r\nc\nb\n", id="coloured_lines"),
    ],
)
def test_a_record_is_put_back_whole(tmp_path, monkeypatch, was_interrupted, there, data, expected):
    monkeypatch.setattr(owned, "work_item_name", lambda: "writer")
    (path := tmp_path / "samples").write_bytes(there)
    if was_interrupted:
        os.setxattr(path, logs._ATTRIBUTE + "writer", logs._PROGRESS.pack(0, 0))
    inode = 0 if was_interrupted else path.stat().st_ino
    logs._put_back(str(path), logs._Log(), logs.Piece(0, disks.disk_of(str(path)), inode, 0, data))
    assert path.read_bytes() == expected
