"""A recovery that finds another writer's record where its own was."""

import itertools
import os
import pickle
import struct

import pytest

from upwell._worker.replay import disks, logs, owned, progress

MINE, NEXT, THEIRS = (struct.pack("<QdffII", 10, at_s, 0, 0, 7, 1) for at_s in (1.1, 1.2, 2.2))
"""All begin with the byte of a newline."""
EARLIER = b"." * (512 - 5)
COLOURED = b"\x1b[1m\xe9\t\r\n"


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(owned, "work_item_name", lambda: "writer")
    monkeypatch.setattr(logs, "_logs", {})
    return tmp_path / "samples"


def piece_of(path, writes, position=0, inode=0):
    joints = tuple(itertools.accumulate(map(len, writes[:-1])))
    return logs.Piece(0, disks.disk_of(str(path)), inode, position, b"".join(writes), True, joints)


@pytest.mark.parametrize("earlier", [b"", EARLIER], ids=["first", "later"])
@pytest.mark.parametrize("was_interrupted", [False, True], ids=["former_file", "second_recovery"])
@pytest.mark.parametrize(
    ("there", "writes", "added"),
    [
        pytest.param(THEIRS, [MINE], MINE, id="anothers_record"),
        pytest.param(MINE + THEIRS, [MINE], b"", id="own_record"),
        pytest.param(MINE[:5], [MINE], MINE[5:], id="torn_record"),
        pytest.param(b"\nAB", [b"\nCD"], b"\nCD", id="record_that_passes_for_text"),
        pytest.param(MINE + THEIRS, [MINE, NEXT], NEXT, id="first_of_two_records"),
        pytest.param(b"a\nother\n", [b"a\n", b"b\n"], b"b\n", id="lines"),
        pytest.param(b"a\nother\n", [b"a\nb\n"], b"a\nb\n", id="lines_of_one_write"),
        pytest.param(COLOURED + b"c\n", [COLOURED, b"b\n"], b"b\n", id="coloured_lines"),
    ],
)
def test_a_write_is_put_back_whole_or_not_at_all(path, earlier, was_interrupted, there, writes, added):
    path.write_bytes(earlier + there)
    if was_interrupted:
        os.setxattr(path, logs._ATTRIBUTE + "writer", progress._FIRST.pack(0, len(earlier)))
    inode = 0 if was_interrupted else path.stat().st_ino
    logs._put_back(str(path), logs._Log(), piece_of(path, writes, len(earlier), inode))
    assert path.read_bytes() == earlier + there + added


def test_anothers_shorter_record_at_the_end_is_not_completed(path):
    path.write_bytes(b"0;1")
    logs._put_back(str(path), logs._Log(), piece_of(path, [b"12"], 2, path.stat().st_ino))
    assert path.read_bytes() == b"0;112"


def test_a_second_recovery_finds_the_first_of_its_writes_behind_anothers(path):
    path.write_bytes(THEIRS + MINE + THEIRS)
    os.setxattr(path, logs._ATTRIBUTE + "writer", progress._FIRST.pack(0, 0))
    logs._put_back(str(path), logs._Log(), piece_of(path, [MINE, NEXT], 64))
    assert path.read_bytes() == THEIRS + MINE + THEIRS + NEXT


def test_anothers_equal_record_does_not_pass_for_the_next(path):
    logs.append_again(str(path), piece_of(path, [MINE]))
    with path.open("ab") as file:
        file.write(MINE)
    logs.append_again(str(path), piece_of(path, [MINE], len(MINE)))
    assert path.read_bytes() == MINE * 3


def test_a_second_recovery_adds_just_the_rest_though_waiters_come_in_another_order(path):
    writes = {0: b"main;", 1: b"first waiter;", 2: b"second;"}
    for order in (1, 0), (2, 0, 1, 1):
        logs.end_task()
        for waiter in order:
            logs.append_again(str(path), piece_of(path, [writes[waiter]], 64)._replace(waiter=waiter))
    assert path.read_bytes() == b"first waiter;main;second;first waiter;"


@pytest.mark.parametrize(
    ("there", "previous", "added"),
    [
        pytest.param(b"a0;b0;a1;a2;", b"a0;", b"a3;", id="two_were_made"),
        pytest.param(b"a0;b0;", b"a0;", b"a1;a2;a3;", id="none_was_made"),
        pytest.param(b"a0;a1;", b"", b"a2;a3;", id="one_with_none_before_it"),
        pytest.param(b"a0;a0;a1;a2;a3;", b"a0;", b"a1;a2;a3;", id="another_writes_the_same"),
    ],
)
def test_writes_that_were_under_way_as_a_machine_died_are_looked_for_on_a_return(path, there, previous, added):
    path.write_bytes(there)
    os.setxattr(path, logs._ATTRIBUTE, b"")
    logs._log_at(str(path)).history.last_write = previous
    logs.note_doubt(str(path), disks.disk_of(str(path)), 3)
    for writes in [b"a1;"], [b"a2;", b"a3;"]:
        logs.append_again(str(path), piece_of(path, writes, 64))
    assert path.read_bytes() == there + added


def test_writes_that_are_joined_keep_their_ends(path):
    for position, writes in (0, [b"a", b"bc"]), (3, [b"def"]), (6, [b"g", b"h"]):
        logs.note_piece(str(path), piece_of(path, writes, position))
    assert [(it.data, it.joints) for it in logs._logs[str(path)].pieces] == [(b"abcdefgh", (1, 3, 6, 7))]


def test_a_log_that_was_its_own_goes_on_from_where_it_was_left(path):
    """It wrote one record here, which a replay made again on another disk. An outsider has appended here since."""
    path.write_bytes(MINE + THEIRS)
    owned.mark(str(path), "writer")
    logs.append_again(str(elsewhere := path.with_name("elsewhere")), piece_of(path, [MINE], 0, path.stat().st_ino))
    with elsewhere.open("ab") as file:
        logs.note(str(elsewhere), elsewhere.stat().st_ino, len(MINE), file.write(NEXT))
    logs._logs[str(path)] = logs._logs.pop(str(elsewhere))
    logs._merge(str(path), str(elsewhere))
    assert path.read_bytes() == MINE + THEIRS + NEXT


def test_the_view_of_a_log_has_whole_records(path):
    path.write_bytes(b"\nAB")
    logs.append_again(str(path), piece_of(path, [b"\nCD"]))
    with open(logs.view(str(path)), "rb") as shown:
        assert shown.read() == b"\nCD\nAB"


def test_a_piece_of_format_37_is_one_write():
    stored = b"cupwell._worker.replay.logs\nPiece\n(I0\n)I1\nI2\nC\x04a\nb\nt\x81."
    assert [pickle.loads(stored).whole_bytes(it) for it in (2, 4)] == [0, 4]
