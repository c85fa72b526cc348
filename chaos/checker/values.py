"""P1 and P2: what was acknowledged is produced, is right, and is the same for every reader."""

from collections import defaultdict
from collections.abc import Iterator

from chaos.checker.extras import CANCELLED
from chaos.checker.history import History, Op, Violation, digest

TREE_WIDTH = 3
# For each kind of task that must fail, the error and a word of its message.
EXPECTED_ERRORS = {"raises": ("RayTaskError(KeyError)", "raises"), "crashes": ("WorkerCrashedError", "crashes")}


def check(history: History) -> Iterator[Violation]:
    specs = dict(_specs(history))
    yield from _acknowledged_work_is_read(history)
    yield from _ids_are_unique(history)
    heads = defaultdict(set)
    for name, reads in history.reads.items():
        if name not in specs:
            yield Violation("P2", "a result that nobody submitted", str(reads[0]))
            continue
        yield from _readers_agree(specs[name], reads)
        for read in reads:
            if read.outcome == "fail":
                yield from _error_is_due(specs[name], read, history)
            elif specs[name]["kind"] not in ("call", "history"):
                yield from _value_is_right(name, specs[name], read)
                value = read.answer["value"]
                for source, head, _ in [(name, value["head"], True), *value.get("inputs", [])]:
                    heads[source].add(head)
    for name, seen in heads.items():
        if len(seen) > 1:
            yield Violation("P2", "tasks and drivers saw different values", f"{name} was seen as {sorted(seen)}")
    yield from _seeded_values_are_right(specs, heads)


def _specs(history: History) -> Iterator[tuple[str, dict]]:
    def with_descendants(name: str, spec: dict) -> Iterator[tuple[str, dict]]:
        if spec["kind"] == "tree":
            children = [f"{name}/{index}" for index in range(TREE_WIDTH)]
            for child in children:
                leaf = "unseeded" if child == children[0] else "seeded"
                kind = "tree" if spec["depth"] > 1 else leaf
                yield from with_descendants(child, {"kind": kind, "size": spec["size"], "depth": spec["depth"] - 1})
            spec = spec | {"inputs": children}
        yield name, spec

    for name, op in history.submissions.items():
        yield from with_descendants(name, op.asked)


def _acknowledged_work_is_read(history: History) -> Iterator[Violation]:
    for name, op in history.submissions.items():
        if op.outcome == "ok" and not op.asked.get("dropped") and name not in history.reads:
            yield Violation("P1", "acknowledged, but never produced", str(op))


def _ids_are_unique(history: History) -> Iterator[Violation]:
    owners = {}
    for name, op in history.submissions.items():
        if op.outcome == "ok" and owners.setdefault(op.answer["id"], name) != name:
            yield Violation("P2", "one ID for two submissions", f"{owners[op.answer['id']]}, and {op}")


def _readers_agree(spec: dict, reads: list[Op]) -> Iterator[Violation]:
    if spec["kind"] == "liar":  # Once it is lost it can only be an error.
        reads = [read for read in reads if read.outcome == "ok"]
    answers = [(read.answer.get("value"), read.answer.get("error")) for read in reads]
    for read, answer in zip(reads, answers, strict=True):
        if answer != answers[0]:
            yield Violation("P2", "two reads differ", f"{reads[0]}, but {read}")
            return


def _error_is_due(spec: dict, read: Op, history: History) -> Iterator[Violation]:
    kind, error = spec["kind"], read.answer["error"]
    if kind in EXPECTED_ERRORS:
        due = error == EXPECTED_ERRORS[kind][0] and EXPECTED_ERRORS[kind][1] in read.answer["message"]
    elif kind == "liar":
        due = error == "NondeterminismError" and "unseeded" in read.answer["message"]
    elif kind == "fragile":
        due = error == "WorkerCrashedError" and _worker_was_killed(history, spec["t"], read.answer["t"])
    else:
        due = spec.get("cancelled") and error in CANCELLED
    if not due:
        yield Violation("P1", "an error that the code did not cause", f"{spec}: {read}")


def _worker_was_killed(history: History, start: float, end: float) -> bool:
    spans = ((note["since"], note["t"]) for note in history.faults if note["is"] == "killed-workers")
    return any(since <= end and start <= until for since, until in spans)


def _value_is_right(name: str, spec: dict, read: Op) -> Iterator[Violation]:
    value = read.answer["value"]
    inputs = value.get("inputs", [])
    if spec["kind"] in EXPECTED_ERRORS or value["name"] != name:
        yield Violation("P2", "the answer to another question", str(read))
    elif [source for source, _, _ in inputs] != spec.get("inputs", []):
        yield Violation("P2", "a task was given the wrong arguments", f"{spec}: {read}")
    elif value["size"] != spec["size"] or not value["intact"] or not all(intact for _, _, intact in inputs):
        yield Violation("P2", "damaged bytes", str(read))


def _seeded_values_are_right(specs: dict[str, dict], heads: dict[str, set[str]]) -> Iterator[Violation]:
    """Works out each seeded value from its inputs, including the links of a chain that nobody read.

    Specs come in the order submitted, so inputs come first. An unseeded value is whatever was seen of it.
    """
    known = {}
    for name, spec in specs.items():
        seen, inputs = heads.get(name, set()), [known.get(source) for source in spec.get("inputs", [])]
        if spec["kind"] in ("seeded", "fragile", "put", "tree", "brood", "swarm") and None not in inputs:
            known[name] = digest(name, *inputs)
            if seen - {known[name]}:
                yield Violation("P2", "a wrong value", f"{name} should be {known[name]}, and was {sorted(seen)}")
        elif seen:
            known[name] = min(seen)
