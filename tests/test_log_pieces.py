"""The books that a work item keeps of its appends, while its threads append and a checkpoint reads them."""

import pickle
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from upwell._worker.replay import logs
from upwell._worker.replay.pieces import Piece

PATH, THREADS, RECORDS = "/trace", 4, 20_000


@pytest.fixture
def log(monkeypatch):
    monkeypatch.setattr(logs, "_logs", {PATH: (log := logs._Log(inode=1))})
    monkeypatch.setattr(logs.contents, "store", lambda whole: whole)
    monkeypatch.setattr(logs.contents, "fetch", lambda ref: ref)
    interval_s = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    yield log
    sys.setswitchinterval(interval_s)


def append_beside(chore):
    def append(thread):
        for number in range(RECORDS):
            logs.note_piece(PATH, Piece(0, (), 1, 8 * number, b"%d%07d" % (thread, number), waiter=thread))

    def keep_doing():
        while not is_over.is_set():
            chore()

    is_over = threading.Event()
    with ThreadPoolExecutor(THREADS + 1) as pool:
        doing = pool.submit(keep_doing)
        try:
            list(pool.map(append, range(1, THREADS + 1)))
        finally:
            is_over.set()
        doing.result()


def test_an_append_does_not_raise_when_another_thread_forgets_the_log(log):
    append_beside(log.forget)
    assert log.history.waiters_bytes == dict.fromkeys(range(1, THREADS + 1), 8 * RECORDS)


def test_a_checkpoint_loses_and_repeats_no_append_that_is_made_meanwhile(log):
    append_beside(lambda: log.read(PATH))
    held = [piece.data[at : at + 8] for piece in log.held() for at in range(0, len(piece.data), 8)]
    assert sorted(held) == [b"%d%07d" % (it, number) for it in range(1, THREADS + 1) for number in range(RECORDS)]
    assert log.batches and pickle.loads(log.batches[0][0])
