"""What a recovery that rebuilds a volume sets aside, and what it leaves in place."""

import os

import pytest

from upwell._worker.replay import file_marks, owned, progress

WORK_ITEM = "0123abcd"


@pytest.fixture
def own_file(tmp_path, monkeypatch):
    monkeypatch.setattr(owned, "_swept", set())
    monkeypatch.setattr(owned, "starts_over", False)
    (path := tmp_path / "log").write_text("a line\n")
    owned.mark(str(path), WORK_ITEM)
    return path


def is_left(path):
    owned._sweep(str(path.parent), WORK_ITEM)
    return path.exists()


def test_a_file_of_an_earlier_attempt_is_set_aside(own_file):
    assert not is_left(own_file)
    assert [it.read_text() for it in own_file.parent.iterdir()] == ["a line\n"]


@pytest.mark.parametrize("kind", [file_marks.PLAIN_LOG, file_marks.NEW_HERE])
def test_one_that_others_may_have_written_to_is_left(own_file, kind):
    file_marks.put(kind, str(own_file))
    assert is_left(own_file)


def test_so_is_one_that_format_38_has_marked(own_file):
    os.setxattr(own_file, owned._MAKER, os.getxattr(own_file, owned._MAKER).rstrip(b"\n"))
    assert is_left(own_file)


def test_a_move_does_not_take_such_a_mark_along(own_file):
    file_marks.put(file_marks.PLAIN_LOG, str(own_file))
    assert not file_marks.has(file_marks.PLAIN_LOG, str(own_file.rename(own_file.with_suffix(".1"))))


def test_a_copy_of_a_log_has_been_given_nothing(own_file):
    attribute, copy = "user.upwell.lines.writer", own_file.with_name("copy")
    with own_file.open("rb", 0) as file, copy.open("wb", 0) as other:
        progress.Progress(file, attribute, "").note_beginning(0, 7, 0)
        os.setxattr(copy, attribute, os.getxattr(own_file, attribute))
        assert [progress.Progress(it, attribute, "").has_any() for it in (file, other)] == [True, False]


@pytest.mark.parametrize(
    ("entry", "within", "is_hidden"),
    [
        ("runs/.best.upwell-0123abcd-4567ef01/weights", "", True),
        ("runs/.best.upwell-0123abcd/weights", "runs/.best.upwell-0123abcd", False),
        ("runs/.upwell-0123abcd", "", True),
        ("runs/best", "", False),
    ],
)
def test_no_listing_goes_into_what_is_set_aside(entry, within, is_hidden):
    assert owned.is_hidden(entry, within) == is_hidden
