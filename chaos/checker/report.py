"""The verdict, with enough figures to tell how hard the run was."""

from collections import Counter, defaultdict
from pathlib import Path

from chaos.checker import check
from chaos.checker.history import History

SHOWN_PER_RULE = 3
SCENARIOS = {"stream", "cancel-tasks", "cancel-calls", "end-a-sprint", "reuse-a-name", "outrun", "restart", "job"}


def judge(folder: Path) -> bool:
    history = History.load(folder)
    found = check(history, folder)
    violations = [violation for violation in found if not violation.open_bug]
    for title, counts in _figures(history).items():
        print(f"{title} ({counts.total()}):", ", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    waits = [op.answer["t"] - op.asked["t"] for op in history.ops if op.answer]
    print(f"Longest wait for an answer: {max(waits, default=0):.1f} s")
    for (bug, rule), count in sorted(Counter((it.open_bug, it.rule) for it in found if it.open_bug).items()):
        print(f"XFAIL {bug} is a known issue: {rule} ({count})")
    by_rule = defaultdict(list)
    for violation in violations:
        by_rule[violation.promise, violation.rule].append(violation)
    for alike in by_rule.values():
        for violation in alike[:SHOWN_PER_RULE]:
            print(f"VIOLATION {violation}")
        if len(alike) > SHOWN_PER_RULE:
            print(f"... and {len(alike) - SHOWN_PER_RULE} more like that")
    print(
        f"FAILED with {len(violations)} violations"
        if violations
        else "PASSED with no violation but those of known issues"
    )
    return not violations


def _figures(history: History) -> dict[str, Counter]:
    reads = [read for reads in history.reads.values() for read in reads]
    return {
        "Faults": Counter(note["fault"] for note in history.faults if note["is"] == "strike"),
        "Operations": Counter(op.outcome for op in history.ops),
        "Submissions": Counter(op.asked["kind"] for op in history.submissions.values()),
        "Whole scenarios": Counter(_extras(history)),
        "Ordinary programs": Counter(_programs(history)),
        "Restored from images": Counter(
            op.asked["program"] for op in history.ops if op.outcome == "ok" and op.answer.get("was_restored")
        ),
        "Sightings of values shown unsaved": Counter(note["by"] for note in history.noted("saw")),
        "Reads by programs that run ahead": Counter(_reads_ahead(history)),
        "Restored with calls behind them": Counter(note["kind"] for note in history.noted("restored") if note["calls"]),
        "Reads": Counter("by ID" if read.asked.get("by_id") else "by ref" for read in reads),
        "Errors read": Counter(read.answer["error"] for read in reads if read.outcome == "fail"),
        "Rollouts that were run again": Counter(_rerun_rollouts(history)),
    }


def _reads_ahead(history: History):
    """A run has tried that mode's promises only if some of its reads were lost."""
    for shown in history.shown.values():
        latest = {note["step"]: note["reply"] for note in sorted(shown, key=lambda note: note["t"])}
        yield from ("stood" if latest[it["step"]] == it["reply"] else "changed" for it in shown if it.get("cohort"))


def _extras(history: History):
    for op in history.ops:
        if op.asked["f"] in SCENARIOS and op.outcome == "ok":
            yield op.asked["f"]


def _programs(history: History):
    for op in history.ops:
        if op.asked["f"] in ("ordinary", "fickle", "trial") and op.outcome == "ok":
            yield op.asked.get("program", op.asked["f"])


def _rerun_rollouts(history: History):
    for name, shown in history.shown.items():
        if len({note["step"] for note in shown}) < len(shown):
            yield "declared" if history.submissions[name].asked["deterministic"] else "undeclared"
