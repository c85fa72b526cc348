"""A stream is one run's values, each once. What is cancelled stops, and takes effect in its place or not at all."""

from collections.abc import Iterator

from chaos.checker.history import History, Op, Violation, digest

CANCELLED = {"TaskCancelledError", "RayTaskError(TaskCancelledError)", "TaskAbortedError"}


def check(history: History) -> Iterator[Violation]:
    judges = {
        "stream": _stream_is_one_run,
        "cancel-tasks": _task_stopped,
        "cancel-calls": _calls_kept_their_places,
        "outrun": _error_came_first,
    }
    for op in history.ops:
        if op.asked["f"] in judges and op.outcome == "ok":
            yield from judges[op.asked["f"]](op)


def _stream_is_one_run(op: Op) -> Iterator[Violation]:
    asked, first = op.asked, op.answer["first"]
    if first != op.answer["again"]:
        yield Violation("P2", "two reads of a stream differ", str(op))
    values = [one["value"] for one in first if "value" in one]
    runs = ["seeded" if asked["source"] == "seeded" else value["run"] for value in values]
    if has_mixed_runs(op):
        yield Violation("P2", "a stream mixed two runs", str(op), "R9" if asked["source"] == "noise" else None)
    due = [(digest(asked["name"], run, index), asked["size"], True) for index, run in enumerate(runs)]
    if [(value["head"], value["size"], value["intact"]) for value in values] != due:
        yield Violation("P2", "an item is out of its place", str(op))
    if not len(values) == len(first) == asked["length"]:
        yield Violation("P1", "a stream ended early", str(op))


def has_mixed_runs(stream: Op) -> bool:
    return len({one["value"].get("run") for one in stream.answer.get("first", []) if "value" in one}) > 1


def _error_came_first(op: Op) -> Iterator[Violation]:
    if op.answer["raised"] != op.asked["name"]:
        yield Violation("P2", "a list raised the wrong error", str(op))


def _task_stopped(op: Op) -> Iterator[Violation]:
    if op.answer["result"].get("error") not in CANCELLED:
        yield Violation("P4", "a cancellation was dropped", str(op))


def _calls_kept_their_places(op: Op) -> Iterator[Violation]:
    entries = op.answer["entries"]
    steps = [int(entry.split()[1]) for entry in entries]
    if steps != sorted(set(steps)):
        yield Violation("P3", "a cancelled call out of its place", str(op))
    for step, (is_cancelled, reply) in enumerate(zip(op.asked["cancelled"], op.answer["replies"], strict=True)):
        if "error" in reply:
            if not is_cancelled or reply["error"] not in CANCELLED:
                yield Violation("P1", "an error that the code did not cause", str(op))
        elif step not in steps or reply["value"][::2] != [steps.index(step), entries[steps.index(step)]]:
            yield Violation("P3", "the state forgot what a reply showed", str(op))
