"""What a drill says of each function and class."""

from __future__ import annotations

import collections
from typing import NamedTuple

from upwell._worker.drill.logbook import Entry

_DIVERGED = "diverged:"
"""With a name, the key of the warning that the engine gives when a replay differs."""


class Verdict(NamedTuple):
    subject: str
    word: str
    reason: str

    @property
    def is_failure(self) -> bool:
        return self.word.isupper()


def judge(entries: list[Entry], warnings: dict[str, str], program_failed: bool) -> list[Verdict]:
    diverged = {key.removeprefix(_DIVERGED): text for key, text in warnings.items() if key.startswith(_DIVERGED)}
    subjects = dict.fromkeys([*(entry.subject for entry in entries), *diverged])
    return [
        _verdict(subject, [it for it in entries if it.subject == subject], diverged.get(subject), program_failed)
        for subject in subjects
    ]


def _verdict(subject: str, entries: list[Entry], divergence: str | None, program_failed: bool) -> Verdict:
    counts = collections.Counter(entry.what for entry in entries)
    if found := next((entry.detail for entry in entries if entry.what == "differed"), divergence):
        return Verdict(subject, "DIFFERED", found)
    if counts["killed"] > counts["exact"] + counts["uncompared"] and program_failed:
        return Verdict(subject, "LOST", "it was killed, and the program failed before it was seen again")
    deaths = collections.Counter(entry.detail for entry in entries if entry.what == "killed")
    died = f"{deaths['worker']} of its workers and {deaths['node']} of its nodes died"
    if counts["uncompared"]:
        compared = f"only {counts['exact']} of its recoveries" if counts["exact"] else "no result or state"
        return Verdict(subject, "not compared", f"{died}; it came back, but {compared} could be compared")
    if counts["exact"]:
        return Verdict(subject, "exact", died)
    if counts["spared"]:
        return Verdict(subject, "not exercised", 'it has recovery="restart"')
    if counts["killed"]:
        return Verdict(subject, "not exercised", "the program ended before it was back")
    return Verdict(subject, "not exercised", "there was no moment to kill it, such as between two calls")


def text(verdicts: list[Verdict]) -> str:
    if not verdicts:
        return "upwell: drill: the program ran no task or actor on the drill's cluster."
    width = max(len(verdict.subject) for verdict in verdicts)
    rows = [f"  {it.subject:{width}}  {it.word:13}  {it.reason}" for it in sorted(verdicts, key=lambda it: it.word)]
    failures = sum(verdict.is_failure for verdict in verdicts)
    heading = f"upwell: drill: {failures} of {len(verdicts)} functions and classes did not come back exactly."
    return "\n".join([heading, *rows])
