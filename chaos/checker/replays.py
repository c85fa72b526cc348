"""An ordinary program comes back exactly, and is warned of nothing. What cannot come back exactly says so."""

from collections.abc import Iterator

from chaos.checker.history import History, Op, Violation

# The keys of the warnings that the workload earns. The first four draw noise that the engine cannot see.
# A warning excuses no call that is applied twice: `actors` judges that alone.
EARNED = {"diverged:rollout", "diverged:experiment", "diverged:Fickle", "diverged:stream"}
EARNED |= {"checkpoint:ThreadedLedger", "restarted:Trial"}


def check(history: History) -> Iterator[Violation]:
    judges = {"ordinary": _is_exact, "fickle": _is_exact_or_dead, "trial": _ran_at_most_once}
    for op in history.ops:
        if op.asked["f"] in judges and op.outcome == "ok":
            yield from judges[op.asked["f"]](op)
    misled = {history.submissions[name].client for name in rollouts_that_differed(history)}
    mixed = {op.client for op in history.ops if op.asked["f"] == "stream" and op.outcome == "ok" and has_mixed_runs(op)}
    for client, notes in history.notes.items():
        for warnings in (note["warnings"] for note in notes if note["is"] == "warned"):
            for key, text in warnings.items():
                if key not in EARNED:
                    yield Violation(
                        "replay", "a warning about code that should recover exactly", f"{client}, {key}: {text}"
                    )
            if client in misled and "diverged:rollout" not in warnings:
                yield Violation("replay", "a rollout differed in silence", client)
            if client in mixed and "diverged:stream" not in warnings:
                yield Violation("replay", "a stream mixed two runs in silence", client)


def has_mixed_runs(stream: Op) -> bool:
    return len({one["value"].get("run") for one in stream.answer.get("first", []) if "value" in one}) > 1


def rollouts_that_differed(history: History) -> Iterator[str]:
    """Those whose result has other actions than the ledger was given by an earlier attempt."""
    for name, op in history.submissions.items():
        for value in history.values(name)[:1] if op.asked["kind"] == "rollout" else ():
            if value["actions"] != [entry.split()[2] for _, _, entry in value["replies"]]:
                yield name


def _is_exact(op: Op) -> Iterator[Violation]:
    told, kept = op.answer["told"], op.answer["kept"]
    if sorted(told) != sorted(kept) or not len(told) == len(set(told)) == op.asked["count"]:
        yield Violation("replay", "an ordinary program got a wrong answer", str(op))


def _is_exact_or_dead(op: Op) -> Iterator[Violation]:
    if "death" not in op.answer:
        yield from _is_exact(op)
    elif "Fickle.draw" not in op.answer["death"]:
        yield Violation("replay", "an actor died without naming the call that differed", str(op))


def _ran_at_most_once(op: Op) -> Iterator[Violation]:
    told, kept = op.answer["told"], op.answer["kept"]
    if len(set(kept)) < len(kept) or not set(told) <= set(kept):
        yield Violation("replay", "a call with no retries ran twice, or was answered unrun", str(op))
