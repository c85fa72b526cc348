"""When snapshots are due, by clocks that the tests move."""

import types

import pytest

from upwell._worker.checkpoint.image import pace

DELTA_S = 0.01


@pytest.fixture
def clocks(monkeypatch):
    now = types.SimpleNamespace(wall_s=0.0, ran_s=0.0, queued_s=0.0, dropped_bytes=0)
    monkeypatch.delenv(pace.VARIABLE, raising=False)
    monkeypatch.setattr(
        pace, "time", types.SimpleNamespace(monotonic=lambda: now.wall_s, process_time=lambda: now.ran_s)
    )
    monkeypatch.setattr(pace, "_queued_s", lambda: now.queued_s)
    monkeypatch.setattr(pace, "own_bytes", lambda: 25 << 20)
    return now


def seconds_until_due(clocks, it, *, running, queued):
    """For an actor with a heavy history, which is asked twice a second and spends these parts of its time so."""
    it.restart()
    began_s = clocks.wall_s
    while not it.is_due(0, has_history=True, is_pressing=True):
        clocks.wall_s += 0.5
        clocks.ran_s += running / 2
        clocks.queued_s += queued / 2
    return clocks.wall_s - began_s


def test_twenty_actors_on_one_core_spend_no_more_of_it_than_one_would(clocks):
    (it := pace.Pace(clocks)).note_cost(DELTA_S)
    assert 0.02 < 20 * DELTA_S / seconds_until_due(clocks, it, running=0.03, queued=0.9) <= 0.027


@pytest.mark.parametrize(("cost_s", "chances"), [(DELTA_S, 1), (10 * DELTA_S, 11)])
def test_a_crowded_actor_that_is_seldom_asked_takes_the_nearest_chance(clocks, cost_s, chances):
    (it := pace.Pace(clocks)).note_cost(cost_s)
    it.note_snapshot()
    answers = []
    for _ in range(chances):
        clocks.wall_s, clocks.ran_s, clocks.queued_s = clocks.wall_s + 6.5, clocks.ran_s + 0.2, clocks.queued_s + 6
        answers.append(it.is_due(0, has_history=True, is_pressing=True))
    assert answers == [False] * (chances - 1) + [True]


def test_a_crowded_actors_first_image_is_not_put_off(clocks):
    assert seconds_until_due(clocks, pace.Pace(clocks), running=0.03, queued=0.9) <= 1


def test_an_actor_that_mostly_sleeps_has_its_heavy_history_cut_by_the_clock(clocks):
    (it := pace.Pace(clocks)).note_cost(DELTA_S)
    assert seconds_until_due(clocks, it, running=0.001, queued=0.001) <= 2


def test_the_costly_delta_after_a_whole_image_does_not_put_off_the_next_for_long(clocks):
    (it := pace.Pace(clocks)).note_cost(0.12, is_whole=True)
    it.note_cost(4 * DELTA_S)
    assert 0.03 * seconds_until_due(clocks, it, running=0.03, queued=0.9) < 0.3


def test_a_step_that_waits_is_considered_ever_more_often_as_its_first_savepoint_nears(clocks):
    it, gaps_s = pace.Pace(clocks), []
    while not it.is_due(10, has_history=False, is_pressing=False):
        gaps_s.append(max(it.take_earliness_s(), 0.25))
        clocks.wall_s += gaps_s[-1]
        clocks.ran_s += gaps_s[-1]
    assert gaps_s[0] == 5 and len(gaps_s) < 8 and clocks.ran_s < 10.3


def test_a_chosen_interval_begins_when_outputs_stop_waiting_for_the_image(clocks, monkeypatch):
    monkeypatch.setenv(pace.VARIABLE, "1")
    (it := pace.Pace(clocks)).note_snapshot()
    clocks.wall_s += 5
    it.note_release()
    assert not it.is_due(0, has_history=True)
    clocks.wall_s += 1
    assert it.is_due(0, has_history=True)


def test_a_step_that_only_waits_is_saved_once_its_history_keeps_many_dropped_values(clocks):
    (it := pace.Pace(clocks)).restart()
    clocks.dropped_bytes = 100 << 20
    assert not it.is_due(10, has_history=True)
    assert it.take_earliness_s() == 0
    clocks.dropped_bytes = 300 << 20
    assert it.is_due(10, has_history=True)
    it.note_snapshot()
    assert not it.is_due(10, has_history=True)
