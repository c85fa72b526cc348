"""A script that goes on from the statement at which it has raised."""

import itertools
import textwrap

import pytest

from support import until, write_files
from upwell._commands import carrying_over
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

    pauses, place, edited = 0, None, None

    def hold_script(self, _error, place, _assign):
        self.pauses, self.place = self.pauses + 1, place
        return True

    def has_waited_in(self, _frame):
        return False

    def edited_source(self, _file):
        return self.edited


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


PRELUDE = (
    textwrap.dedent(SHAPES).partition("class Base")[0]
    + """
class Learner:
    def remote(self, value):
        trace.append(("learnt", value))
        return value

update, items = Learner(), iter(range(50))
elsewhere = lambda: update.remote(0)

import io, queue, types
from multiprocessing.pool import ThreadPool

class Stream:
    def remote(self): return iter((1, 2))

def total(numbers, name="real"): return sum(getattr(it, name) for it in numbers)
def taken(name="upper"):
    letter = mail.get()
    return getattr(letter, name)()

def doubled(numbers, name="real"):
    found = []
    for it in numbers: found.append(2 * getattr(it, name))
    return found

mail, file, stream = queue.SimpleQueue(), io.BufferedReader(io.BytesIO(b"a b c")), Stream()
own, learners, table = types.SimpleNamespace(items=iter(range(4))), [update], types.SimpleNamespace(map=abs)
for letter in "abcdefgh": mail.put(letter)

def main():
    for number in 1, 2:
"""
)


def rewritten(source):
    return holding._noted(rewriting.compiled(source, "job.py", is_script=True), source)


def looping(body):
    return f"{PRELUDE}{textwrap.indent(body, ' ' * 8)}\nmain()\n"


@pytest.mark.parametrize(
    "body",
    [
        "note(update.remote(number))",
        "note(update.remote(update.remote(next(items))))\nnote(next(items))",
        "trace.append((next(items), next(items), note(0), next(items)))",
        "note([update.remote(it) for it in (1, 2)])\nnote([update.remote(it) for it in (1, 2)])",
        "while note(next(items)) % 3: note(update.remote(number))",
        "if note(update.remote(number)) == 1: note(update.remote(number))",
        "note(mail.get(timeout=1))\nnote([mail.get() for _ in (1, 2)])",
        "note(file.read())",
        "step = 0\nnote(step := step + 1)",
        "for it in note([next(items)]): note(it)",
        "with opened(note(next(items))): note(0)",
        "note([update for update in (1, 2)])\nnote(update.remote(0))",
        "def epoch(): return update.remote(number)\nnote(epoch())",
        "def step():\n wait()\n if number:\n  if number: note(1)\nwith opened('log'): step()\nnote(2)",
        "class Old:\n def __init__(self): trace.append(0)\n"
        "class New(Old):\n def __init__(self):\n  note(wait())\n  super().__init__()\nNew()",
        "def rows():\n try: yield 1\n finally: trace.append('closed')\n"
        "try:\n for row in rows(): {}[note(row)]\nexcept KeyError: trace.append('caught')",
    ],
)
def test_nothing_is_done_twice_or_left_out_when_a_statement_has_half_run(retrier, body):
    for source in looping(body), looping(body).replace("def main():", "if True:").removesuffix("main()\n"):
        expected, count = trace_of(compile(source, "job.py", "exec"), ())
        for failing in [(), *({it} for it in range(count)), *({it, it + 1} for it in range(count))]:
            assert trace_of(rewritten(source), failing)[0] == expected, failing


@pytest.mark.parametrize(
    ("old", "new", "refusal"),
    [
        ("update.remote(number).rea", "update.remote(number).real", None),
        ("update.remote(number).rea", "result = update.remote(number)\nresult.real", None),
        ("update.remote(number).rea", "ready = len('')\nupdate.remote(number).real", None),
        ("update.remote(number).rea", "update.remote(number + 1).real", "Leave it as it was"),
        ("update.remote(numbr)", "update.remote(number)", None),
        ("elsewhere().rea", "elsewhere().real", "would do so again"),
        ("elsewhere().rea", "pass", None),
        ("[update.remote(it).rea for it in (1, 2)]", "[update.remote(it) for it in (1, 2)]", "would do so again"),
        ("sum(it.rea for it in items)", "sum(it.real for it in items)", "would do so again"),
        ("list(map(lambda it: it.rea, items))", "list(map(lambda it: it.real, items))", "would do so again"),
        ("[it.rea for it in (1, 2)]", "[it.real for it in (1, 2)]", None),
        ("learners[0].remote(number).rea", "learners[0].remote(number + 1).real", "Leave it as it was"),
        ("list(map(update.remote, (1, 2))).cop()", "list(map(update.remote, (1, 2))).copy()", "would do so again"),
        ("max((1, 2), key=lambda it: update.remote(it)).rea", "max((1, 2), key=lambda it: update.remote(it))", "again"),
        ("total(stream.remote(), 'rea')", "total(stream.remote())", "would do so again"),
        ("[it.rea for it in own.items]", "[it.real for it in own.items]", "would do so again"),
        ("total(name='rea', numbers=own.items)", "total(numbers=own.items)", "would do so again"),
        ("a, b = items", "[*a] = items", "would do so again"),
        ("file.read(1).splt()", "file.read(1).split()", "would do so again"),
        ("with ThreadPool(1) as pool: pool.map(id, 'a').rea", "with ThreadPool(1) as pool: pool.map(id, 'a')", "again"),
        ("taken().rea", "note(taken())", "would do so again"),
        ("taken('rea')", "taken()", "in taken"),
        ("[taken().rea for _ in 'ab']", "[taken() for _ in 'ab']", "would do so again"),
        ("(take := taken)\ntake().rea", "(take := taken)\ntake()", "would do so again"),
        ("doubled([number], 'rea')", "note(doubled([number]))", None),
        ("doubled([number]).rea", "note(doubled([number]))", None),
        ("table.map(number).rea", "note(table.map(number).real)", None),
        ("result = number\nabs(result).rea", "result = number\nnote(abs(result))", None),
    ],
)
def test_a_mended_statement_takes_what_it_had_or_is_refused(retrier, old, new, refusal):
    retrier.edited = looping(new)
    found = trace_of(rewritten(looping(old)), ())[0]
    obstacles = carrying_over.repeats_of(retrier.place, retrier.edited)
    if refusal:
        assert refusal in obstacles[0]
    else:
        expected = [("learnt", 0)] if new == "pass" else trace_of(retrier.edited, ())[0]
        assert (obstacles, found) == ([], expected)


@pytest.mark.parametrize("mended", ["", "if not number: next(items)"])
def test_a_value_that_the_mended_statement_does_not_take_goes_to_no_later_one(retrier, mended):
    later = "\nnote(next(items))\nbreak"
    retrier.edited = looping(mended + later)
    assert trace_of(rewritten(looping("next(items).rea" + later)), ())[0] == [1]


def test_a_value_is_kept_though_a_line_ahead_of_its_statement_raises(retrier):
    retrier.edited = looping("note(0)\nnote(next(items).real)")
    assert trace_of(rewritten(looping("note(next(items).rea)")), {0})[0] == [0, 0, 0, 1]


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
        ("step()\n    bad()\n    after()", "bad()\n    after()\n    step()", "run it twice"),
        ("step()\n    bad()\n    after()", "after()\n    step()\n    bad()", "skip it"),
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


def test_a_call_of_the_failed_statement_is_made_once_through_a_death_unless_it_has_failed(own_cluster, tmp_path):
    source = """\
        import os, sys, time, ray

        @ray.remote(num_cpus=0)
        class Learner:
            total = 0

            def update(self, number):
                self.total += number
                return {"total": self.total}

        @ray.remote
        def report():
            return 1 / 0

        def main():
            learner = Learner.remote()
            for number in 1, 10:
                print(ray.get(learner.update.remote(number))["totl"])
            while not os.path.exists(sys.argv[1]):
                time.sleep(0.05)
            print(ray.get(report.remote()))
            print([ray.get(learner.update.remote(it))["total"] // it for it in (100, 0)])

        main()
    """

    def await_pause(cause):
        until(lambda: cause in own_cluster.command("explain", "run"))

    own_cluster.up(3, 1)
    script, gate = write_files(tmp_path, {"job.py": source}) / "job.py", tmp_path / "gate"
    own_cluster.command("submit", "--name", "run", "--pause-on-error", script, gate)
    await_pause("the script raised KeyError")
    edit(script, "totl", "total")
    own_cluster.command("resume", "run", "--reload")
    until(lambda: "11" in own_cluster.command("logs", "run").split())
    own_cluster.kill(own_cluster.node_of("SubmittedScript"))
    gate.touch()

    await_pause("report raised ZeroDivisionError")
    own_cluster.command("resume", "run", "--raise")
    await_pause("the script raised")
    edit(script, "1 / 0", "'mended'")
    own_cluster.command("resume", "run", "--reload")

    until(lambda: "mended" in own_cluster.command("logs", "run").split())
    await_pause("the script raised ZeroDivisionError")
    edit(script, " // it", "")
    for flags in [], ["--reload"]:
        assert "would do so again" in own_cluster.run("resume", "run", *flags).stderr
    own_cluster.command("resume", "run", "--reload", "--force")
    assert own_cluster.run("wait", "run").stdout == "1\n11\nmended\n[211, 211]\n"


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
