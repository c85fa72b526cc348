"""An ordinary program comes back exactly, and is warned of nothing. One that draws noise must be exact too."""

from collections import defaultdict
from collections.abc import Iterator

from chaos.checker.extras import has_mixed_runs
from chaos.checker.history import History, Op, Violation

# The keys of the warnings that the workload earns. The first four draw noise that the engine cannot see.
# A warning excuses no wrong answer.
EARNED = {"diverged:rollout", "diverged:experiment", "diverged:Fickle", "diverged:noisy_stream"}
EARNED |= {"checkpoint:ThreadedLedger", "restarted:Trial"}


def check(history: History) -> Iterator[Violation]:
    judges = {"ordinary": _is_exact, "fickle": _is_alive_and_exact, "trial": _ran_at_most_once}
    for op in history.ops:
        if op.asked["f"] in judges and op.outcome == "ok":
            yield from judges[op.asked["f"]](op)
    draws, misled = defaultdict(list), set()
    for note in history.noted("drew"):
        draws[note["rollout"], note["step"]].append(note["action"])
    for name, op in history.submissions.items():
        if changes := list(_changed_actions(history, op)):
            misled.add(op.client)
            is_redrawn = all({applied, returned} <= set(draws[name, step]) for step, applied, returned in changes)
            rule = "a rollout's result has actions that were never applied"
            yield Violation("replay", rule, f"{op}: {changes}", "R2" if is_redrawn else None)
    mixed = {op.client for op in history.ops if op.asked["f"] == "stream" and op.outcome == "ok" and has_mixed_runs(op)}
    for client, notes in history.notes.items():
        for warnings in (note["warnings"] for note in notes if note["is"] == "warned"):
            for key, text in warnings.items():
                if key not in EARNED and not key.startswith("waiting:"):  # Those are about nodes, not code.
                    yield Violation(
                        "replay", "a warning about code that should recover exactly", f"{client}, {key}: {text}"
                    )
            if client in misled and "diverged:rollout" not in warnings:
                yield Violation("replay", "a rollout differed in silence", client)
            if client in mixed and "diverged:noisy_stream" not in warnings:
                yield Violation("replay", "a stream mixed two runs in silence", client)


def _changed_actions(history: History, op: Op) -> Iterator[tuple[int, str, str]]:
    """Each step for which a rollout returned another action than its ledger was given: the step, that, and this."""
    for value in history.values(op.asked["name"])[:1] if op.asked["kind"] == "rollout" else ():
        for step, (returned, (_, _, entry)) in enumerate(zip(value["actions"], value["replies"], strict=False)):
            if (applied := entry.split()[2]) != returned:
                yield step, applied, returned


def _is_exact(op: Op) -> Iterator[Violation]:
    told, kept = op.answer["told"], op.answer["kept"]
    if sorted(told) != sorted(kept) or not len(told) == len(set(told)) == op.asked["count"]:
        yield Violation("replay", "an ordinary program got a wrong answer", str(op))


def _is_alive_and_exact(op: Op) -> Iterator[Violation]:
    if "death" not in op.answer:
        yield from _is_exact(op)
    else:
        was_replayed = op.asked["checkpoint"] == "auto" and "Fickle.draw was run again" in op.answer["death"]
        yield Violation("P3", "an actor died for good", str(op), "R8" if was_replayed else None)


def _ran_at_most_once(op: Op) -> Iterator[Violation]:
    told, kept = op.answer["told"], op.answer["kept"]
    if len(set(kept)) < len(kept) or not set(told) <= set(kept):
        yield Violation("replay", "a call with no retries ran twice, or was answered unrun", str(op))
