"""Files that a restore makes again keep the order of their dates, or it fails."""

import os

import pytest

from upwell._worker.checkpoint import dates


@pytest.fixture
def dated(tmp_path):
    for name in "abc":
        (tmp_path / name).touch()
    return [(date, str(tmp_path / name)) for date, name in enumerate("cab")]


def test_dates_that_come_out_of_order_are_set_again(dated):
    strays = [dated[0][1]]

    def change(path):
        os.utime(path)
        if path == dated[-1][1] and strays:
            os.utime(strays.pop())

    dates.change_in_order(dated, change)
    found = [os.stat(path).st_ctime_ns for _, path in dated]
    assert found == sorted(set(found))


def test_a_restore_fails_by_name_if_they_stay_so(dated):
    with pytest.raises(OSError, match=dated[1][1]):
        dates.change_in_order(dated, lambda _path: os.utime(dated[0][1]))
