"""Judges a folder of records against the promises. It works out every expected value for itself."""

from pathlib import Path

from chaos.checker import actors, groups, progress, values
from chaos.checker.history import History, Violation


def check(history: History, folder: Path) -> list[Violation]:
    return [
        *values.check(history),
        *actors.check(history),
        *groups.check(history),
        *progress.check(history),
        *progress.check_logs(folder),
    ]
