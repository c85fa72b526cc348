"""Judges a folder of records against the promises. It works out every expected value for itself."""

from pathlib import Path

from chaos.checker import actors, extras, groups, jobs, progress, replays, sightings, values
from chaos.checker.history import History, Violation


def check(history: History, folder: Path) -> list[Violation]:
    judges = values, actors, extras, groups, jobs, replays, sightings, progress
    return [*(found for judge in judges for found in judge.check(history)), *progress.check_logs(folder)]
