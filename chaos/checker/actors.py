"""P3: an actor's state is exactly the acknowledged calls, in each caller's order, none twice.

A ledger's entry is "caller step action draw", and a reply is [position, hash of all entries so far, entry].
"""

from collections import defaultdict
from collections.abc import Iterator

from chaos.checker.history import History, Op, Violation, by_cohort, digest

# What one caller got applied, in order: (step, action).
Applied = list[tuple[int, str]]

# An ID begins with that of the process that made it.
DRIVER_DIGITS = 24
REFUSALS = {"claim-taken-name": "ActorAlreadyExistsError", "call-killed-actor": "ActorDiedError"}


def check(history: History) -> Iterator[Violation]:
    by_ledger = defaultdict(lambda: defaultdict(list))
    for op in history.submissions.values():
        if "ledger" in op.asked:
            by_ledger[op.asked["ledger"]][op.asked["kind"]].append(op)
    opened = (op for op in history.ops if op.asked["f"] == "open" and op.outcome == "ok")
    makers = {op.asked["actor"]: op.answer["id"][:DRIVER_DIGITS] for op in opened}
    for ledger, ops in by_ledger.items():
        replies = []
        for op in ops["call"] + ops["rollout"]:
            for value in history.values(op.asked["name"])[:1]:
                yield from _replies_answer_the_questions(op, value)
                replies += [value] if op.asked["kind"] == "call" else value["replies"]
        by_readers = defaultdict(list, {None: replies})
        for op in ops["rollout"]:
            shown = history.shown.get(op.asked["name"], [])
            # Another program's actor shows nothing unsaved, whether or not its caller runs ahead.
            is_foreign = ledger in makers and makers[ledger] != history.driver_of(op.client)
            for cohort, notes in ({None: shown} if is_foreign else by_cohort(shown)).items():
                yield from _attempts_were_shown_the_same(op, notes)
                by_readers[cohort] += [note["reply"] for note in notes]
        for alike in by_readers.values():
            yield from _replies_agree(ledger, alike)
        finals = [entries for op in ops["history"] for entries in history.values(op.asked["name"])]
        # A private ledger's driver may have been killed before it asked.
        if not finals and ledger.startswith("shared"):
            yield Violation("P3", "a history was never read", ledger)
        for entries in finals[:1]:
            yield from _replies_are_in(ledger, entries, replies)
            yield from _entries_are_the_calls(ledger, entries, ops, history)
    yield from _names_hold(history)


def _replies_answer_the_questions(op: Op, value) -> Iterator[Violation]:
    spec = op.asked
    if spec["kind"] == "call":
        questions, replies = [f"{spec['caller']} {spec['step']} {spec['action']} "], [value]
    else:
        actions, replies = list(value["actions"]), value["replies"]
        if not spec["races"]:
            chains = ["", *(chain for _, chain, _ in replies)][: spec["seeded_steps"]]
            actions[: spec["seeded_steps"]] = [digest(spec["name"], chain) for chain in chains]
        questions = [_question(op, step, action) for step, action in enumerate(actions)]
    is_answered = (entry.startswith(question) for (_, _, entry), question in zip(replies, questions, strict=False))
    if not all(is_answered) or not len(replies) == len(questions) == spec.get("steps", 1):
        yield Violation("P3", "another call's reply", f"{spec} got {value}")


def _question(rollout: Op, step: int, action: str) -> str:
    """How the step's entry begins. An unseeded action may be that of an earlier attempt."""
    return f"{rollout.asked['name']} {step} " + (f"{action} " if step < rollout.asked["seeded_steps"] else "")


def _attempts_were_shown_the_same(op: Op, shown: list[dict]) -> Iterator[Violation]:
    """A step is applied once, so every attempt reads the same result for it."""
    first = {}
    for note in shown:
        step = note["step"]
        if not note["reply"][2].startswith(_question(op, step, note["action"])):
            yield Violation("P3", "an attempt was shown another call's reply", f"{op.asked}: {note}")
        elif first.setdefault(step, note)["reply"] != note["reply"]:
            yield Violation("P2", "two attempts were shown different replies", f"{op.asked}: {first[step]}, and {note}")
            return


def _replies_agree(ledger: str, replies: list) -> Iterator[Violation]:
    by_position = {}
    for reply in replies:
        if by_position.setdefault(reply[0], reply) != reply:
            yield Violation("P3", "two calls in one place", f"{ledger} replied {by_position[reply[0]]} and {reply}")


def _replies_are_in(ledger: str, entries: list[str], replies: list) -> Iterator[Violation]:
    due, chain = {}, ""
    for position, entry in enumerate(entries):
        chain = digest(chain, entry)
        due[position] = [position, chain, entry]
    for reply in sorted(replies):
        if due.get(reply[0]) != reply:
            evidence = f"{ledger} replied {reply}, but its history has {due.get(reply[0])}"
            yield Violation("P3", "the state forgot what a reply showed", evidence)
            return


def _entries_are_the_calls(ledger: str, entries: list[str], ops: dict, history: History) -> Iterator[Violation]:
    applied: dict[str, Applied] = defaultdict(list)
    for entry in entries:
        caller, step, action, _ = entry.split()
        applied[caller].append((int(step), action))
    calls = defaultdict(list)
    for op in ops["call"]:
        calls[op.asked["caller"]].append(op)
    for caller, sent in calls.items():
        yield from _calls_applied_once_in_order(ledger, sent, applied.pop(caller, []))
    for op in ops["rollout"]:
        yield from _rollout_stepped_once(op, applied.pop(op.asked["name"], []), history)
    for caller, stray in applied.items():
        yield Violation("P3", "calls that nobody made", f"{ledger} applied {stray} for {caller}")


def _calls_applied_once_in_order(ledger: str, sent: list[Op], applied: Applied) -> Iterator[Violation]:
    """Calls whose outcome is unknown may be missing, but only from the end. So may one that was cancelled."""
    due = [(op.asked["step"], op.asked["action"]) for op in sent]
    owed = [op.outcome == "ok" and not op.asked.get("cancelled") for op in sent]
    acknowledged = max((index + 1 for index, is_owed in enumerate(owed) if is_owed), default=0)
    evidence = f"{sent[0].asked['caller']} sent {due}, of which {acknowledged} acknowledged; {ledger} applied {applied}"
    if len(set(applied)) < len(applied):
        yield Violation("P3", "a call applied twice", evidence)
    elif not set(due[:acknowledged]) <= set(applied):
        yield Violation("P3", "an acknowledged call was lost", evidence)
    elif applied != due[: len(applied)]:
        yield Violation("P3", "calls out of order", evidence)


def _rollout_stepped_once(op: Op, applied: Applied, history: History) -> Iterator[Violation]:
    """Each step happens once, however the attempts differ. An unseeded one has the action of the first to save it."""
    if [step for step, _ in applied] != list(range(len(applied))):
        yield Violation("P3", "a rollout stepped twice or out of order", f"{op.asked} led to {applied}")
        return
    for value in history.values(op.asked["name"])[:1]:
        seeded = op.asked["seeded_steps"]
        if len(value["actions"]) != len(applied) or value["actions"][:seeded] != [it for _, it in applied[:seeded]]:
            yield Violation("P3", "a rollout's result is not what it applied", f"{op.asked}: {value}, and {applied}")


def _names_hold(history: History) -> Iterator[Violation]:
    owners = {}
    for op in history.ops:
        function = op.asked["f"]
        if function in ("submit", "read") or op.outcome not in ("ok", "fail"):
            continue
        if op.answer.get("error") != REFUSALS.get(function):
            yield Violation("P3", "the wrong answer about an actor or a name", str(op))
        elif function == "open" and owners.setdefault(op.asked["actor"], op.answer["id"]) != op.answer["id"]:
            yield Violation("P3", "one name for two actors", f"{owners[op.asked['actor']]}, and {op}")
