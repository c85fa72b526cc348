"""P2 for values that were shown before they were saved: wherever one has escaped to, it is the same."""

from collections import defaultdict
from collections.abc import Iterator

from chaos.checker.history import History, Op, Violation, by_cohort, digest

FAILING_TWISTS = {"raises": "RayTaskError(KeyError)", "crashes": "WorkerCrashedError"}


def check(history: History) -> Iterator[Violation]:
    by_name = defaultdict(list)
    for note in history.noted("saw"):
        by_name[note["name"]].append(note)
    for name, sightings in by_name.items():
        for alike in by_cohort(sightings).values():
            yield from _sightings_agree(name, alike)
    for note in history.noted("litter"):
        if note["wrong"]:
            yield Violation("P2", "a parent was shown a wrong value", str(note))
    judges = {"end-a-sprint": _steps_stand, "reuse-a-name": _lookups_are_fresh}
    for op in history.ops:
        if op.asked["f"] in judges and op.outcome == "ok":
            yield from judges[op.asked["f"]](op)
    yield from _escaped_replies_stand(history)


def _escaped_replies_stand(history: History) -> Iterator[Violation]:
    """A cancelled rollout's actor keeps each step whose reply reached another task or actor."""
    ended = (op for op in history.ops if op.asked["f"] == "end-a-sprint" and op.outcome == "ok")
    histories = {op.asked["name"]: op.answer["entries"] for op in ended if op.asked["how"] != "kill"}
    for note in by_cohort(history.noted("saw"))[None]:
        entries = histories.get(note["name"].partition("#")[0])
        if entries is not None and note["by"] in ("task", "actor"):
            position, _, entry = note["value"]
            if entries[position : position + 1] != [entry]:
                yield Violation("P3", "a cancellation undid a reply that had escaped", str(note))


def _steps_stand(op: Op) -> Iterator[Violation]:
    steps = [int(entry.split()[1]) for entry in op.answer["entries"]]
    if steps != list(range(len(steps))):
        yield Violation("P3", "a cancelled rollout stepped twice or out of order", str(op))


def _lookups_are_fresh(op: Op) -> Iterator[Violation]:
    if any(set(found) != {holder} for holder, found in op.answer["rounds"]):
        yield Violation("P3", "a lookup was out of date", str(op))


def _sightings_agree(name: str, sightings: list[dict]) -> Iterator[Violation]:
    first = sightings[0]
    for note in sightings:
        if note["value"] != first["value"]:
            yield Violation("P2", "a value changed after it had escaped", f"{first}, but {note}")
            return
        if "twist" in note and note["value"] != FAILING_TWISTS.get(note["twist"], digest(name)):
            yield Violation("P2", "a parent was shown a wrong value", str(note))
            return
    if any("id" in note for note in sightings) and not any(note["by"] == "reader" for note in sightings):
        yield Violation("P1", "an ID that was written down gave nothing", str(first))
