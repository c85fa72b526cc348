"""Weights & Biases has a child process write each run's file, and that writes nothing if the file is there already.

A job that has no snapshot is replayed from before it began its run, under the same name, and logs all of it
again. The file of the life that was lost is put aside, where `wandb sync` does not look.
"""

from __future__ import annotations

import contextlib
import functools
import os
from typing import Any

from upwell._recording import unrecorded
from upwell._worker.imports import when_imported


def install() -> None:
    when_imported("wandb.sdk.wandb_init", _adapt)


def _adapt(module: Any) -> None:
    starter: Any = getattr(module, "_WandbInit", None)
    if choose_folder := getattr(starter, "set_sync_dir_suffix", None):

        @functools.wraps(choose_folder)
        def set_sync_dir_suffix(self: object, settings: Any) -> None:
            choose_folder(self, settings)
            _put_aside(settings.sync_file)

        starter.set_sync_dir_suffix = set_sync_dir_suffix


def _put_aside(path: str) -> None:
    """wandb has chosen a folder that did not exist, so whatever is there was written by an earlier life of this job."""
    with unrecorded(), contextlib.suppress(FileNotFoundError):
        os.rename(path, f"{path}.interrupted-{os.stat(path).st_mtime_ns}")
