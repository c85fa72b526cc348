"""A bundle of a placement group has one holder at a time, and its tasks have the `runtime_env` that they asked for."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from chaos.checker.history import History, Violation


def check(history: History) -> Iterator[Violation]:
    """A node that is cut off cannot know of its successor, so each life of a node is judged alone.

    A group's bundles are strictly spread and each task takes a whole one, so in one life no two of them overlap.
    """
    stays = defaultdict(list)
    for note in itertools.chain.from_iterable(history.notes.values()):
        if note["is"] == "stayed":
            stays[note["group"], note["life"]].append(note)
            if note["variable"] != note["group"]:
                yield Violation("placement", "a task ran in the wrong environment", str(note))
    for alike in stays.values():
        for earlier, later in itertools.pairwise(sorted(alike, key=lambda stay: stay["began"])):
            if later["began"] < earlier["ended"]:
                yield Violation("placement", "one reservation had two holders", f"{earlier}, and {later}")
