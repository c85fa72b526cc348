"""`upwell replay` runs a failed task or call again, here, with all that it had."""

import asyncio
import ctypes
import json
import os
import random
import re
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pytest

import upwell
from support import Counter, echo, on_node, once_exists, run_upwell, script, until
from upwell.exceptions import WorkerCrashedError

OFTEN_IMAGED = {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.2"}}


def failure_of(ref):
    """The last line of its traceback, and what its error says to replay."""
    with pytest.raises(Exception) as raised:
        upwell.get(ref)
    *_, last_line, hint = str(raised.value).splitlines()
    return last_line, re.fullmatch(r"To run .* again under a debugger: upwell replay (\w+)", hint)[1]


def replay(cluster, name, *flags, typed=""):
    return run_upwell("replay", name, "--address", cluster.address, *flags, input=typed)


def assert_fails_alike(cluster, ref):
    last_line, name = failure_of(ref)
    done = replay(cluster, name, "--no-debugger")
    assert (done.returncode, done.stderr.splitlines()[-1]) == (1, last_line), done.stderr
    assert "differs" not in done.stderr


@upwell.remote
def gamble(weights, counter):
    before = time.time(), random.random()
    count = upwell.get(counter.add.remote())
    (ready,), _ = upwell.wait([echo.remote(uuid.uuid4().hex), echo.remote(numpy.random.rand())])
    large = upwell.get(echo.remote(numpy.random.rand(100_000)))
    luck = before, count, upwell.get(ready), large.sum(), weights.sum(), time.time(), random.random()
    raise ValueError(luck)


def test_a_task_gets_its_arguments_replies_clock_and_draws_again_and_the_cluster_is_not_touched(on_cluster):
    counter = Counter.remote()
    elsewhere = on_node(on_cluster.other_node()["id"])
    failed = gamble.options(**elsewhere).remote(numpy.random.rand(2_000_000), counter)
    assert_fails_alike(on_cluster, failed)
    assert upwell.get(counter.add.remote(0)) == 1
    assert failure_of(failed)[0] in replay(on_cluster, failed.hex(), "--no-debugger").stderr


def test_the_debugger_stops_where_it_raised_or_at_the_first_line(on_cluster):
    _, name = failure_of(gamble.remote(numpy.ones(3), Counter.remote(41)))
    assert "(42, 3)" in replay(on_cluster, name, typed="p count, len(weights)\n").stdout
    stepped = replay(on_cluster, name, "--step", typed="p 'count' in dir()\nnext\nnext\nnext\np count + 1000\n").stdout
    assert "False" in stepped
    assert "1042" in stepped


@pytest.mark.parametrize(
    "options", [{}, {"max_concurrency": 3}, {"checkpoint": "every_call"}, {"checkpoint": "pickle_every_call"}]
)
def test_a_call_finds_its_actor_as_it_was(on_cluster, options):
    @upwell.remote
    class Walker:
        def __init__(self):
            self.path = [random.random()]

        def walk(self):
            self.path.append((random.random(), time.monotonic(), upwell.get(echo.remote(uuid.uuid4()))))
            if len(self.path) == 6:
                raise KeyError(self.path)

    walker = Walker.options(**options).remote()
    upwell.get([walker.walk.remote() for _ in range(4)])
    failed = walker.walk.remote()
    upwell.get(walker.walk.remote()) if "max_concurrency" not in options else upwell.wait([failed])
    upwell.kill(walker)
    assert_fails_alike(on_cluster, failed)


def test_an_async_call_is_interleaved_as_it_was(on_cluster):
    @upwell.remote
    class Race:
        def __init__(self):
            self.order = []

        async def run(self, lane):
            await asyncio.sleep(random.random() / 50)
            self.order.append(await echo.remote(lane))
            if len(self.order) == 5:
                raise KeyError(self.order, time.time())

    race = Race.remote()
    assert_fails_alike(on_cluster, [race.run.remote(lane) for lane in range(5)])


def test_a_constructor_is_replayed(on_cluster):
    @upwell.remote
    class Unlucky:
        def __init__(self):
            raise OSError(random.random())

        def touch(self):
            pass

    assert_fails_alike(on_cluster, Unlucky.remote().touch.remote())


def test_threads_and_a_get_that_met_an_error_go_as_they_did(on_cluster, tmp_path):
    @upwell.remote
    def spoil():
        raise KeyError(random.random())

    @upwell.remote
    def gather():
        with ThreadPoolExecutor(3) as pool:
            drawn = list(pool.map(lambda _: upwell.get(echo.remote(random.random())), range(6)))
        try:
            upwell.get([once_exists.remote(tmp_path / "late"), spoil.remote()])
        except KeyError as error:
            raise ValueError(drawn, error.args) from None

    assert_fails_alike(on_cluster, gather.remote())
    (tmp_path / "late").touch()


def test_deterministic_code_gets_its_children_and_its_replies(on_cluster):
    square = upwell.remote(deterministic=True)(lambda number: number * number)

    @upwell.remote(deterministic=True)
    def rollout(counter):
        squares = sum(upwell.get(square.remote(number)) for number in range(300))
        raise ValueError(squares, [upwell.get(counter.add.remote()) for _ in range(300)][-3:])

    assert_fails_alike(on_cluster, rollout.remote(Counter.options(deterministic=True).remote()))


def test_an_actor_that_is_kept_as_an_image_is_replayed_from_that(on_cluster):
    @upwell.remote(checkpoint="snapshot", runtime_env=OFTEN_IMAGED)
    class Stream:
        def __init__(self):
            self.numbers = (random.random() for _ in iter(int, 1))

        def draw(self, fails=False):
            if fails:
                raise ValueError(next(self.numbers), time.time())
            return next(self.numbers)

    stream = Stream.options(name="stream").remote()

    def is_imaged():
        upwell.get(stream.draw.remote())
        actors = json.loads(on_cluster.command("list", "actors", "--json"))
        return any(it["name"] == "stream" and it["restores_from"] == "snapshot" for it in actors)

    until(is_imaged)
    assert_fails_alike(on_cluster, stream.draw.remote(fails=True))


def test_a_long_task_is_replayed_from_its_last_savepoint(on_cluster):
    @upwell.remote(runtime_env=OFTEN_IMAGED)
    def endless(counter):
        total = 0
        while upwell.get(counter.add.remote(0)) == 0:
            total += random.random()
            time.sleep(0.01)
        raise ValueError(total, time.time())

    counter = Counter.remote()
    failed = endless.remote(counter)
    until(lambda: any(it["has_savepoint"] for it in json.loads(on_cluster.command("list", "tasks", "--json"))))
    counter.add.remote()
    assert_fails_alike(on_cluster, failed)


def test_a_fix_can_be_tried_and_a_run_that_differs_says_so(on_cluster, tmp_path, monkeypatch):
    module = tmp_path / "mended.py"
    module.write_text("def check(get): return 1 / get(0)")
    monkeypatch.syspath_prepend(tmp_path)
    task = upwell.remote(lambda: __import__("mended").check(lambda it: upwell.get(echo.remote(it))))
    _, name = failure_of(task.remote())
    module.write_text("def check(get): return 1 / (get(0) + 1)")
    assert replay(on_cluster, name, "--no-debugger").returncode == 0
    module.write_text("def check(get): return get('something else')")
    assert "differs from the one that failed" in replay(on_cluster, name, "--no-debugger").stderr


def test_a_crash_is_replayed(on_cluster):
    crashed = upwell.remote(max_retries=0)(lambda address: ctypes.string_at(address)).remote(8)
    with pytest.raises(WorkerCrashedError):
        upwell.get(crashed)
    done = replay(on_cluster, crashed.hex())
    assert done.returncode == 1
    assert "in string_at" in done.stderr and "SIGSEGV" in done.stderr


def test_a_script_that_had_a_private_node_is_replayed_after_it_has_ended(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    source = "import random, upwell; upwell.get(upwell.remote(lambda: {}[random.random()]).remote())"
    *_, last_line, hint = subprocess.run(script(source), capture_output=True, text=True).stderr.splitlines()
    assert run_upwell("replay", hint.split()[-1], "--save", tmp_path / "saved").returncode == 0
    assert run_upwell("replay", tmp_path / "saved", "--no-debugger").stderr.splitlines()[-1] == last_line


def test_few_of_like_failures_are_kept_and_old_ones_are_dropped(own_cluster):
    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    fail = upwell.remote(lambda: 1 / 0)
    names = {failure_of(fail.remote())[1] for _ in range(30)}
    assert len(names) < 30
    kept = lambda: list(Path(own_cluster.directory).glob("*/failures/*-*"))  # noqa: E731
    until(lambda: len(kept()) == len(names))
    for path in kept():
        os.utime(path, (0, 0))
    failure_of(upwell.remote(lambda: [][0]).remote())
    until(lambda: len(kept()) == 1)
    assert "there is no recording" in replay(own_cluster, names.pop()).stderr


AS_ANOTHER_USER = "unshare --user --map-root-user sh {}"


@pytest.mark.parametrize("manner", ["privileged", "unprivileged", "forbidden", "real"])
def test_what_is_not_in_the_recording_changes_no_file_unless_that_is_asked_for(on_cluster, tmp_path, manner):
    (folder := tmp_path / "results").mkdir()

    @upwell.remote(deterministic=True)
    def overwrite():
        subprocess.run(f"echo early > {folder}/by_child", shell=True, check=True)
        (folder / "by_python").write_text("early")
        raise ValueError((folder / "by_python").read_text())

    _, name = failure_of(overwrite.remote())
    for path in folder.iterdir():
        path.write_text("later")
    limit = "echo 0 > /proc/sys/user/max_mnt_namespaces\n" * (manner == "forbidden")
    (tmp_path / "start").write_text(f'{limit}exec setpriv --bounding-set -sys_admin "$@"')
    flags = {"privileged": [], "real": ["--real-files"]}.get(manner)
    under = ["--under", AS_ANOTHER_USER.format(tmp_path / "start")]
    done = replay(on_cluster, name, "--no-debugger", *(under if flags is None else flags))
    assert ("--real-files" if manner == "forbidden" else "ValueError: early") in done.stderr.splitlines()[-1]
    assert {path.read_text().strip() for path in folder.iterdir()} == {"early" if manner == "real" else "later"}
