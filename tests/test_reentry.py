"""A script that goes on from the statement at which it has raised."""

import itertools
import textwrap

import pytest

from support import until, write_files
from upwell._commands.reentry import holding, places, rewriting
from upwell._core.process import process

SHAPES = '''
    """Each `note` may raise once, before it has any effect."""
    from __future__ import annotations

    import contextlib

    calls = 0

    @contextlib.contextmanager
    def opened(name):
        trace.append(("enter", name))
        try:
            yield name
        finally:
            trace.append(("exit", name))

    class Base:
        def fit(self):
            return "base"

    class Trainer(Base):
        __rate = 2

        def fit(self, rounds, *rest, scale=1, **others):
            wait()
            total: Undefined = note(0)
            for number in range(note(rounds)):
                total += note(number * self.__rate * scale)
            return note((total, super().fit(), rest, others))

    def main(limit):
        global calls
        seen, main = 0, "shadowed"

        def report():
            nonlocal seen
            wait()
            seen += note(1)
            note(("report", seen, last))

        with opened(note("a")) as first, opened(note("b")):
            try:
                for last, (left, right) in enumerate(zip("xyz", iter("uvw"))):
                    calls += note(1)
                    if note(last) == 1:
                        note("skipped")
                        continue
                    elif note(last) == 2:
                        report()
                    count = 0
                    while note(count < 3):
                        count += note(1)
                        with opened(note(count)):
                            if note(count == limit + last):
                                break
                    else:
                        note("unbroken")
                    note([left + right + first for _ in "12"])
                    report()
                else:
                    note("exhausted")
                try:
                    {}[note("missing")]
                except KeyError:
                    trace.append("caught")
                return note((seen, main, report.__qualname__))
            except BaseException:
                trace.append("never")
                raise
            finally:
                trace.append("finally")

    with opened(note("top")):
        for round in note((2, 3)):
            trace.append((main(round), Trainer().fit(round, 5, scale=3, other=1)))
            note(calls)
    note(__doc__)
'''


class Retrier:
    """In the place of an operator who answers each pause with `upwell resume`."""

    pauses = 0

    def hold_script(self, *_):
        self.pauses += 1
        return True

    def has_waited_in(self, _frame):
        return False

    def edited_source(self, _file):
        return None


@pytest.fixture
def retrier(monkeypatch):
    monkeypatch.setattr(process, "mender", retrier := Retrier())
    monkeypatch.setattr(type(process), "is_script", True, raising=False)
    return retrier


def trace_of(code, failing):
    trace, numbers = [], itertools.count()

    def note(value):
        if next(numbers) in failing:
            raise ValueError("planted")
        trace.append(value)
        return value

    exec(code, {"note": note, "trace": trace, "wait": lambda: None})
    return trace, next(numbers)


def test_a_script_does_the_same_whichever_of_its_statements_are_begun_again(retrier):
    source = textwrap.dedent(SHAPES)
    expected, count = trace_of(compile(source, "shapes.py", "exec"), ())
    code = holding._noted(rewriting.compiled(source, "shapes.py", is_script=True), source)
    assert trace_of(code, ()) == (expected, count) and retrier.pauses == 0
    for failing in [*({it} for it in range(count)), *(set(range(it, count, 7)) for it in range(7)), {9, 10, 11}]:
        retrier.pauses = 0
        assert trace_of(code, failing) == (expected, count + len(failing)), failing
        assert retrier.pauses == len(failing)


@pytest.mark.parametrize(
    "source",
    [
        "try: note(1)\nexcept ValueError: pass",
        "def main(): note(1)\nwith __import__('contextlib').suppress(Exception): main()",
        "def items(): yield note(1)\ntry: next(items())\nexcept KeyError: pass",
        "def items(): yield note(1)\nif True:\n for _ in items(): pass",
        "def main():\n try: 1 / 0\n except ZeroDivisionError: note(1)\nmain()",
    ],
)
def test_no_statement_is_begun_again_if_the_error_is_expected_or_has_ended_work_under_way(retrier, source):
    try:
        trace_of(holding._noted(rewriting.compiled(source, "job.py", is_script=True), source), {0})
    except ValueError as error:
        assert str(error) == "planted"
    assert retrier.pauses == 0


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("bad()", "good()", "good()"),
        ("    bad()", "    ahead()\n    bad()", "ahead()"),
        ("    bad()", "    if ok: bad()", "if ok: bad()"),
        ("    bad()\n", "", "after()"),
        ("step()\n    bad()", "walk()\n    good()", "good()"),
        ("    step()", "    first()\n    step()", "bad()"),
        ("step()\n    bad()", "all()\n    is_()\n    new()", "too much has changed"),
        ("range(3)", "range(4)", "has entered it as it was"),
        ("setup()", "setup(2)", "line 1: the script has passed it"),
    ],
)
def test_its_place_is_found_after_an_edit(old, new, expected):
    before = "setup()\nfor _ in range(3):\n    step()\n    bad()\n    after()\n"
    after = before.replace(old, new)
    try:
        path, passed = places.follow(places.parse(before), tree := places.parse(after), (("body", 1), ("body", 1)))
        found = passed[0] if passed else after.splitlines()[tree.body[path[0][1]].body[path[1][1]].lineno - 1]
    except places.LostError as why:
        found = str(why)
    assert expected in found


PROJECT = {
    "train.py": """
        import os, sys, time, loop

        totals = loop.Trainer().fit(sys.argv[1])
        for name in "first", "last":
            print(name, totals[name])
        while not os.path.exists(sys.argv[2]):
            time.sleep(0.05)
        print("best", best)
    """,
    "loop.py": """
        import ray

        @ray.remote(num_cpus=0)
        class Learner:
            total = 0

            def update(self, number):
                self.total += number
                return self.total

        class Trainer:
            def fit(self, path):
                learner, totals = Learner.remote(), []
                with open(path, "w") as log:
                    for number in range(1, 6):
                        updated = learner.update.remote(number)
                        totals.append(ray.get(updated))
                        print(number, totals[-1] // (3 - number), file=log)
                return totals
    """,
}


def edit(path, old, new):
    text = path.read_text()
    assert old in text
    path.write_text(text.replace(old, new))


@pytest.mark.parametrize("flags", [["--working-dir", "."], []])
def test_a_script_is_mended_where_it_has_raised_and_goes_on_through_deaths(own_cluster, tmp_path, flags):
    def await_pause(cause):
        until(lambda: f"the script raised {cause}" in own_cluster.command("explain", "run"))

    def lose_its_node():
        own_cluster.kill(own_cluster.node_of("SubmittedScript"))
        own_cluster.command("up")

    own_cluster.up(3, 1)
    folder, log, gate = write_files(tmp_path / "project", PROJECT), tmp_path / "log", tmp_path / "gate"
    own_cluster.run("submit", "--name", "run", "--pause-on-error", *flags, "train.py", log, gate, cwd=folder)
    await_pause("ZeroDivisionError")
    lose_its_node()
    edit(folder / "loop.py", "range(1, 6)", "range(1, 9)")
    assert "line 16: the script has entered it as it was" in own_cluster.run("resume", "run", "--reload").stderr
    edit(folder / "loop.py", "range(1, 9)", "range(1, 6)")
    edit(folder / "loop.py", "totals[-1] // (3 - number)", "totals[-1]")
    edit(folder / "loop.py", "update.remote(number)", "update.remote(10 * number)")
    own_cluster.command("resume", "run", "--reload")

    await_pause("TypeError")
    assert log.read_text() == "1 0\n2 3\n3 6\n4 46\n5 96\n"
    edit(folder / "train.py", "totals[name]", "totals[0 if name == 'first' else -1]")
    own_cluster.command("resume", "run", "--reload")
    until(lambda: "last 96" in own_cluster.command("logs", "run"))
    lose_its_node()
    gate.touch()

    await_pause("NameError")
    own_cluster.command("resume", "run", "--run", write_files(tmp_path, {"set.py": "best = max(totals)"}) / "set.py")
    own_cluster.down()
    own_cluster.command("up")
    until(lambda: own_cluster.run("resume", "run").returncode == 0)
    done = own_cluster.run("wait", "run")
    assert (done.returncode, done.stdout) == (0, "first 1\nlast 96\nbest 96\n"), done.stderr
    assert log.read_text() == "1 0\n2 3\n3 6\n4 46\n5 96\n" and "left out" not in done.stderr


def test_an_error_that_is_let_through_ends_the_script_as_it_would_have(shared_cluster, tmp_path):
    source = """\
        def main():
            try:
                1 / 0
            finally:
                print("finally")

        def launch():
            main()
            print("over")

        launch()
    """
    script = write_files(tmp_path, {"job.py": source}) / "job.py"
    shared_cluster.command("submit", "--name", "through", "--pause-on-error", script)
    until(lambda: shared_cluster.job("through")["state"] == "paused")
    edit(script, '"over"', '"done"')
    assert "launch: the script may be in the middle" in shared_cluster.run("resume", "through", "--reload").stderr
    shared_cluster.command("resume", "through", "--raise")
    done = shared_cluster.run("wait", "through")
    assert (done.returncode, done.stdout) == (1, "finally\n") and "line 11, in <module>" in done.stderr
