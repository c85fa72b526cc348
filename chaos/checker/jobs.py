"""A job that was paused and mended has taken each step once, by its file, its kept output and its metrics."""

from collections.abc import Iterator

from chaos.checker.history import History, Violation

AUTHORS = ("task", "call", "script")


def check(history: History) -> Iterator[Violation]:
    for op in history.ops:
        if op.asked["f"] != "job" or op.outcome != "ok":
            continue
        found, steps = op.answer, op.asked["steps"]
        if found["state"] != "ended":
            yield Violation("jobs", "a job did not reach its end", str(op))
            continue
        due = [[author, str(step)] for step in range(steps) for author in AUTHORS]
        if [line.split()[1:3] for line in found["appended"]] != due:
            yield Violation("jobs", "a mended job skipped or repeated a step", str(op))
        if sorted(found["printed"]) != sorted(found["appended"]):
            yield Violation("jobs", "a job's output is not what it did", str(op))
        if found["counted"] != dict.fromkeys(AUTHORS, steps):
            yield Violation("jobs", "a metric did not count each step once", str(op))
