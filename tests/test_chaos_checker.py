"""The checker passes an honest record, and catches each way of doctoring it."""

import json
import subprocess
import sys

import pytest

from chaos.checker import check
from chaos.checker.history import History, digest

ENDED_SPRINT = {"f": "end-a-sprint", "name": "s", "how": "cancel"}


class Run:
    """The record of a small run in which all went well. Tests change it before it is written."""

    def __init__(self):
        self.ops, self.faults, self.shown, self.log = [], [], [], ""
        self.entries, self.chain, self.warnings = [], "", {}
        self.driver, self.runs_ahead = "1", False
        self.task("put", "put", digest("put"))
        self.task("draw", "unseeded", "1234")
        self.submit("link", "seeded", size=0, inputs=["put"], dropped=True)
        link = digest("link", digest("put"))
        self.task("sum", "seeded", digest("sum", link, "1234"), seen={"link": link, "draw": "1234"})
        leaves = {"tree/0": "5678", "tree/1": digest("tree/1"), "tree/2": digest("tree/2")}
        self.task("tree", "tree", digest("tree", *leaves.values()), seen=leaves, depth=1)
        self.read("tree/0", value_of("tree/0", "5678"))
        self.task("liar", "liar", "9999")
        self.fail("liar", "NondeterminismError", "unseeded did something else")
        self.task("fragile", "fragile", digest("fragile"))
        for step in range(3):
            self.submit(f"call{step}", "call", ledger="shared", caller="driver", step=step, action="a")
            self.read(f"call{step}", self.apply("driver", step, "a"))
        seeded = digest("walk", "")
        first = self.apply("walk", 0, seeded)
        replies = [first, self.apply("walk", 1, "earlier")]
        for step, action, reply in [(0, seeded, first), (1, "earlier", replies[1]), (0, seeded, first)]:
            self.shown.append({"is": "shown", "rollout": "walk", "step": step, "action": action, "reply": list(reply)})
        self.draw(1, "earlier")
        self.submit("walk", "rollout", ledger="shared", size=0, steps=2, seeded_steps=1, races=False)
        self.read("walk", value_of("walk", "0000") | {"actions": [seeded, "earlier"], "replies": replies})
        self.submit("history", "history", ledger="shared")
        self.read("history", self.entries)
        self.op({"f": "open", "actor": "shared"}, id="1")
        self.items = [{"value": value_of("flow", digest("flow", "seeded", index))} for index in range(2)]
        self.stream(self.items, self.items)
        self.cancel_calls(["c 1 a 7"])
        self.op({"f": "cancel-tasks"}, result={"error": "TaskCancelledError"})
        self.sight(digest("child"), "parent", twist=None)
        self.op(ENDED_SPRINT, entries=["s 0 a 7", "s 1 a 7"])
        self.sight([1, "0000", "s 1 a 7"], "task", name="s#1")
        self.op({"f": "outrun", "name": "quick"}, raised="quick")
        self.submit("heckle", "call", ledger="shared", caller="heckler", step=0, action="a", cancelled=True)
        self.fail("heckle", "TaskCancelledError")
        self.op({"f": "reuse-a-name"}, rounds=[["1", ["1", "1"]], [None, [None, None]]])
        self.op({"f": "ordinary", "count": 2}, told=["a", "b"], kept=["b", "a"])
        self.op({"f": "fickle", "count": 1}, told=["a"], kept=["a"])
        self.op({"f": "trial"}, told=["1"], kept=["0", "1"])
        ticks = [f"tick {author} {step} 0.5" for step in range(2) for author in ("task", "call", "script")]
        counted = {"task": 2, "call": 2, "script": 2}
        self.op({"f": "job", "steps": 2}, state="ended", appended=ticks, printed=ticks[::-1], counted=counted)
        self.job = self.ops[-1][1]

    def sight(self, value, by, **more):
        self.shown.append({"is": "saw", "name": "child", "value": value, "by": by, **more})

    def stream(self, first, again, source="seeded"):
        self.op({"f": "stream", "name": "flow", "size": 0, "length": 2, "source": source}, first=first, again=again)

    def mix_runs(self, source):
        items = [{"value": value_of("flow", digest("flow", run, run)) | {"run": run}} for run in range(2)]
        self.stream(items, items, source)

    def draw(self, step, action):
        self.shown.append({"is": "drew", "rollout": "walk", "step": step, "action": action})

    def change_action(self, step, drawn_at=1):
        self.draw(drawn_at, "later")
        self.answer("walk")["value"]["actions"][step] = "later"

    def apply_what_nobody_drew(self):
        self.shown[:] = [note for note in self.shown if note["is"] != "drew"]
        self.change_action(1)

    def kill_fickle(self, checkpoint, death="Fickle.draw was run again"):
        self.op({"f": "fickle", "checkpoint": checkpoint}, death=death)

    def cancel_calls(self, entries):
        replies = [{"error": "TaskCancelledError"}, {"value": [0, "0000", "c 1 a 7"]}]
        self.op({"f": "cancel-calls", "cancelled": [True, False]}, replies=replies, entries=entries)

    def op(self, asked, outcome="ok", **answer):
        self.ops.append([asked, outcome and {"is": outcome, **answer}])

    def submit(self, name, kind, outcome="ok", **spec):
        self.op({"f": "submit", "name": name, "kind": kind, **spec}, outcome, id=name)

    def read(self, name, value):
        self.op({"f": "read", "name": name}, value=value)

    def fail(self, name, error, message=""):
        self.op({"f": "read", "name": name}, "fail", error=error, message=message)

    def task(self, name, kind, head, seen=None, **spec):
        self.submit(name, kind, size=0, inputs=list(seen or []), **spec)
        self.read(name, value_of(name, head) | {"inputs": [[*one, True] for one in (seen or {}).items()]})

    def apply(self, caller, step, action):
        self.entries.append(f"{caller} {step} {action} 7")
        self.chain = digest(self.chain, self.entries[-1])
        return [len(self.entries) - 1, self.chain, self.entries[-1]]

    def answer(self, name):
        return next(answer for asked, answer in self.ops if asked == {"f": "read", "name": name})

    def crash_fragile_task(self):
        self.answer("fragile").update({"is": "fail", "error": "WorkerCrashedError", "message": ""})

    def broken_rules(self, folder, killed=False):
        return {violation.rule for violation in self.violations(folder, killed) if not violation.open_bug}

    def violations(self, folder, killed=False):
        lines = [{"is": "connected", "driver": self.driver, "runs_ahead": self.runs_ahead}]
        for op, (asked, answer) in enumerate(self.ops):
            lines += [{"op": op, "is": "invoke", **asked}, *([{"op": op, **answer}] if answer else [])]
        ending = [] if killed else [{"is": "end"}, {"is": "warned", "warnings": self.warnings}]
        records = {"client": lines + ending, "faults": self.faults, "worker": self.shown}
        for name, notes in records.items():
            (folder / f"{name}.jsonl").write_text("".join(json.dumps({"t": 5, **note}) + "\n" for note in notes))
        (folder / "node.log").write_text(self.log)
        return check(History.load(folder), folder)


def value_of(name, head):
    return {"name": name, "head": head, "size": 0, "intact": True}


STAY = {"is": "stayed", "group": "g", "variable": "g", "life": "1", "began": 1, "ended": 2}
DOCTORED = {
    "acknowledged, but never produced": lambda run: run.submit("lost", "unseeded", size=0),
    "a result that nobody submitted": lambda run: run.read("ghost", value_of("ghost", "0")),
    "one ID for two submissions": lambda run: run.op({"f": "submit", "name": "x", "kind": "put"}, id="draw"),
    "two reads differ": lambda run: run.read("liar", value_of("liar", "8888")),
    "tasks and drivers saw different values": lambda run: run.answer("tree/0")["value"].update(head="4321"),
    "a wrong value": lambda run: run.answer("sum")["value"].update(head="0000"),
    "damaged bytes": lambda run: run.answer("put")["value"].update(intact=False),
    "the answer to another question": lambda run: run.answer("draw")["value"].update(name="put"),
    "a task was given the wrong arguments": lambda run: run.answer("sum")["value"]["inputs"].reverse(),
    "an error that the code did not cause": lambda run: run.fail("put", "ObjectLostError"),
    "another call's reply": lambda run: run.answer("call0").update(run.answer("call1")),
    "an attempt was shown another call's reply": lambda run: run.shown[1].update(step=0),
    "two attempts were shown different replies": lambda run: run.shown[0]["reply"].__setitem__(1, "0000"),
    "two calls in one place": lambda run: run.answer("call1")["value"].__setitem__(0, 0),
    "the state forgot what a reply showed": lambda run: run.entries.__setitem__(0, "driver 0 a 8"),
    "a call applied twice": lambda run: run.apply("driver", 2, "a"),
    "an acknowledged call was lost": lambda run: run.entries.pop(2),
    "calls out of order": lambda run: run.entries.insert(0, run.entries.pop(1)),
    "calls that nobody made": lambda run: run.apply("stranger", 0, "a"),
    "a rollout stepped twice or out of order": lambda run: run.apply("walk", 1, "again"),
    "a rollout's result is not what it applied": lambda run: run.apply("walk", 2, "zombie"),
    "a history was never read": lambda run: run.answer("history").update({"is": "unknown"}),
    "one name for two actors": lambda run: run.op({"f": "open", "actor": "shared"}, id="2"),
    "the wrong answer about an actor or a name": lambda run: run.op({"f": "claim-taken-name", "actor": "shared"}),
    "one reservation had two holders": lambda run: run.shown.extend([STAY, STAY | {"began": 1.5}]),
    "a task ran in the wrong environment": lambda run: run.shown.append(STAY | {"variable": None}),
    "two reads of a stream differ": lambda run: run.stream(run.items, run.items[::-1]),
    "an item is out of its place": lambda run: run.stream(run.items[::-1], run.items[::-1]),
    "a stream mixed two runs": lambda run: run.mix_runs("recorded"),
    "a stream mixed two runs in silence": lambda run: run.mix_runs("noise"),
    "a stream ended early": lambda run: run.stream(run.items[:1], run.items[:1]),
    "a cancellation was dropped": lambda run: run.op({"f": "cancel-tasks"}, result={"value": None}),
    "a cancelled call out of its place": lambda run: run.cancel_calls(["c 1 a 7", "c 0 a 7"]),
    "a value changed after it had escaped": lambda run: run.sight("0000", "actor"),
    "a parent was shown a wrong value": lambda run: run.shown.append({"is": "litter", "wrong": ["child"]}),
    "an ID that was written down gave nothing": lambda run: run.sight(digest("child"), "writer", id="1"),
    "a cancelled rollout stepped twice or out of order": lambda run: run.op(ENDED_SPRINT, entries=["s 1 a"]),
    "a cancellation undid a reply that had escaped": lambda run: run.sight([2, "0000", "s 2 a 7"], "actor", name="s#2"),
    "a list raised the wrong error": lambda run: run.op({"f": "outrun", "name": "quick"}, raised="none"),
    "a lookup was out of date": lambda run: run.op({"f": "reuse-a-name"}, rounds=[[None, [None, "1"]]]),
    "an ordinary program got a wrong answer": lambda run: run.op({"f": "ordinary", "count": 1}, told="a", kept="aa"),
    "an actor died for good": lambda run: run.kill_fickle("auto", death="of nothing"),
    "a call with no retries ran twice, or was answered unrun": lambda run: run.op({"f": "trial"}, told="1", kept="11"),
    "a warning about code that should recover exactly": lambda run: run.warnings.update({"diverged:feed": ""}),
    "a rollout differed in silence": lambda run: run.change_action(1),
    "a job did not reach its end": lambda run: run.job.update(state="failed"),
    "a mended job skipped or repeated a step": lambda run: run.job["appended"].append("tick script 1 0.5"),
    "a job's output is not what it did": lambda run: run.job["printed"].append("tick call 1 0.25"),
    "a metric did not count each step once": lambda run: run.job["counted"].update(call=3),
    "never answered": lambda run: run.submit("hangs", "put", outcome=None),
    "a driver did not carry on": lambda run: run.submit("doubt", "put", outcome="unknown"),
    "no recovery after the faults had stopped": lambda run: run.faults.append({"is": "stuck"}),
    "no way round a broken link": lambda run: run.faults.append({"is": "stalled"}),
    "a node ended by itself": lambda run: run.faults.append({"is": "node-died"}),
    "a panic": lambda run: setattr(run, "log", "thread 'main' panicked at src/lib.rs:1:1"),
    "too little was done to judge": lambda run: run.ops.clear(),
}


def test_an_honest_record_passes(tmp_path):
    assert Run().violations(tmp_path) == []


@pytest.mark.parametrize("second", ["a", "b"])
def test_no_two_stays_may_overlap_even_if_they_are_of_one_task(second, tmp_path):
    run = Run()
    run.shown.extend([STAY | {"task": "a"}, STAY | {"task": second}])
    assert run.violations(tmp_path)


@pytest.mark.parametrize("rule", DOCTORED)
def test_a_doctored_record_is_caught(rule, tmp_path):
    run = Run()
    DOCTORED[rule](run)
    assert rule in run.broken_rules(tmp_path)


def test_a_warning_excuses_nothing_and_a_known_issue_only_the_program_that_meets_it(tmp_path):
    def bugs_blamed(doctor, *how):
        run = Run()
        run.warnings = dict.fromkeys(["diverged:rollout", "diverged:noisy_stream", "diverged:Fickle"], "")
        doctor(run, *how)
        return {violation.open_bug for violation in run.violations(tmp_path)}

    assert bugs_blamed(Run.mix_runs, "noise") == {"R9"}
    assert bugs_blamed(Run.change_action, 1) == {"R2"}
    assert bugs_blamed(Run.kill_fickle, "auto") == {"R8"}
    assert bugs_blamed(Run.mix_runs, "recorded") == bugs_blamed(Run.kill_fickle, "every_call") == {None}
    assert bugs_blamed(Run.change_action, 0) == {None}
    assert bugs_blamed(Run.change_action, 1, 2) == bugs_blamed(Run.apply_what_nobody_drew) == {None}


@pytest.mark.parametrize("applied", [True, False])
def test_the_last_call_of_a_killed_driver_may_or_may_not_be_applied(applied, tmp_path):
    run = Run()
    run.submit("call3", "call", outcome=None, ledger="shared", caller="driver", step=3, action="a")
    if applied:
        run.apply("driver", 3, "a")
    assert run.broken_rules(tmp_path, killed=True) == set()


def test_a_killed_driver_that_ran_ahead_may_lose_only_what_nothing_vouches_for(tmp_path):
    def lose_a_call(runs_ahead=True, killed=True, then=lambda run: None):
        run = Run()
        run.runs_ahead = runs_ahead
        run.submit("call3", "call", ledger="shared", caller="driver", step=3, action="a")
        then(run)
        return run.broken_rules(tmp_path, killed)

    lost = {"an acknowledged call was lost", "acknowledged, but never produced"}
    assert lose_a_call() == lose_a_call(then=lambda run: run.read("put", run.answer("put")["value"])) == set()
    assert lose_a_call(runs_ahead=False) == lose_a_call(killed=False) == lost
    assert lose_a_call(then=lambda run: run.task("later", "put", digest("later"))) == lost
    assert lose_a_call(then=lambda run: run.op({"f": "publish", "name": "put"}, id="put")) == lost


def test_what_ran_ahead_may_differ_only_from_another_life_and_only_for_its_own_actor(tmp_path):
    def see_another_reply(cohorts, driver="1"):
        run = Run()
        run.driver, run.shown[0]["reply"][1] = driver, "0000"
        run.shown[0]["cohort"], run.shown[2]["cohort"] = cohorts
        return run.broken_rules(tmp_path)

    assert see_another_reply(["died", "lived"]) == set()
    assert "two attempts were shown different replies" in see_another_reply(["same", "same"])
    assert "the state forgot what a reply showed" in see_another_reply(["died", "lived"], driver="another")


def test_sightings_of_what_ran_ahead_must_agree_within_a_life(tmp_path):
    run = Run()
    run.sight("0000", "task", cohort="died")
    assert run.broken_rules(tmp_path) == set()
    run.sight("1111", "task", cohort="died")
    assert run.broken_rules(tmp_path) == {"a value changed after it had escaped"}


def test_a_reply_that_only_a_dead_attempt_saw_must_be_in_the_history(tmp_path):
    run = Run()
    run.shown[1]["reply"][0] = len(run.entries)
    assert run.broken_rules(tmp_path) == {"the state forgot what a reply showed"}


def test_only_a_call_that_was_cancelled_may_say_so(tmp_path):
    run = Run()
    run.answer("call2").update({"is": "fail", "error": "TaskCancelledError", "message": ""})
    assert run.broken_rules(tmp_path) == {"an error that the code did not cause"}


def test_only_a_killed_worker_excuses_a_used_retry(tmp_path):
    run = Run()
    run.crash_fragile_task()
    assert run.broken_rules(tmp_path) == {"an error that the code did not cause"}
    run.faults.append({"is": "killed-workers", "since": 4})
    assert run.broken_rules(tmp_path) == set()


def test_the_checker_imports_neither_the_engine_nor_the_clients(pytestconfig):
    program = "import sys, chaos.checker.report; assert not {'upwell', 'chaos.clients'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", program], cwd=pytestconfig.rootpath, check=True)


def test_a_stuck_run_is_reported_with_its_diagnosis_and_without_its_whole_status(tmp_path):
    run = Run()
    run.faults.append({"is": "stuck", "status": {"nodes": "pages of counts"}, "diagnosis": ["node5 is silent"]})
    (violation,) = run.violations(tmp_path)
    assert "node5 is silent" in violation.evidence and "pages of counts" not in violation.evidence
