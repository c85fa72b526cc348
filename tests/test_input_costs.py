"""What an input costs once its place in the code has been seen, and that the short ways give the same answers."""

import os
import random
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pytest

import upwell

ENGINE = os.path.dirname(upwell.__file__)
REPEATS = 100


@upwell.remote
def count_engines_frames(read):
    frames = []

    def note(frame, event, _):
        if event == "call" and frame.f_code.co_filename.startswith(ENGINE):
            frames.append(frame.f_code.co_name)

    for profile in None, note:
        sys.setprofile(profile)
        for _ in range(REPEATS):
            read()
    sys.setprofile(None)
    return frames


@pytest.mark.parametrize(
    ("read", "most"),
    [
        (lambda: time.perf_counter(), 0),
        (lambda: random.randint(0, 9) + random.random(), 0),
        (lambda: (os.environ.get("PATH"), os.environ.get("NOT_SET")), 0),
        (lambda: uuid.uuid4(), 5),
    ],
    ids=["clock", "random", "environ", "uuid4"],
)
def test_a_repeated_input_runs_little_of_the_engines_python(on_cluster, read, most):
    frames = upwell.get(count_engines_frames.remote(read))
    assert len(frames) <= most * REPEATS, set(frames)


def test_a_variable_that_has_been_read_shows_each_change(on_cluster):
    @upwell.remote
    def change():
        seen = [os.environ.get("SETTING") for _ in range(2)]
        for value in "ab":
            os.environ["SETTING"] = value
            seen += [os.environ["SETTING"] for _ in range(2)]
        del os.environ["SETTING"]
        return [*seen, os.environ.get("SETTING"), "SETTING" in os.environ]

    assert upwell.get(change.remote()) == [None, None, "a", "a", "b", "b", None, False]


def test_stand_ins_take_and_refuse_the_arguments_that_the_real_functions_do(on_cluster):
    @upwell.remote
    def call():
        for wrong in lambda: time.time(1), lambda: time.time(x=1), lambda: random.random(1), lambda: os.urandom("1"):
            with pytest.raises(TypeError):
                wrong()
        with pytest.raises(ValueError, match="negative"):
            os.urandom(-1)
        return [len(os.urandom(size)) for size in (0, 255, 256)], random.gauss(sigma=0, mu=3), random.getrandbits(0)

    assert upwell.get(call.remote()) == ([0, 255, 256], 3, 0)


@pytest.mark.alone
@pytest.mark.parametrize(
    ("command", "rows"),
    [
        ("tax --calls 2 --rounds 1", ["timings", "logging"]),
        ("interfaces --seconds 0.01", ["put_1MB", "task/queue", "script/actor_singly", "three_bare_writes_1kB"]),
    ],
    ids=["tax", "interfaces"],
)
def test_the_benchmark_gives_a_figure_for_each_row(command, rows):
    words = [sys.executable, "-m", *f"benchmarks.{command}".split(), *rows]
    lines = [it.split() for it in subprocess.check_output(words, cwd=Path(__file__).parents[1], text=True).splitlines()]
    assert [(row, float(figure) > 0) for row, figure, *_ in lines] == [(row, True) for row in rows]
