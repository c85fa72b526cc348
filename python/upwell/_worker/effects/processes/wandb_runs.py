"""Weights & Biases has a child process write each run's file, and that writes nothing if the file is there already.

A work item that has no snapshot is replayed from before it began its run, under the same name, and logs all of it
again. The file of the life that was lost is put aside, where `wandb sync` does not look.
"""

from __future__ import annotations

import contextlib
import functools
import os
from typing import Any

from upwell._core.recording import unrecorded
from upwell._worker.patching.import_hooks import when_imported

_starting: list[None] = []
"""One for each call of `wandb.init` that is under way."""


def install() -> None:
    when_imported("wandb.sdk.wandb_init", _adapt)


def is_starting() -> bool:
    """Restored from there, it would give its child a stale PID, or find the file that it had gone on to make."""
    return bool(_starting)


def _adapt(module: Any) -> None:
    real_init = module.init

    @functools.wraps(real_init)
    def init(*args: Any, **keywords: Any) -> Any:
        _starting.append(None)
        try:
            return real_init(*args, **keywords)
        finally:
            _starting.pop()

    module.init = init
    starter: Any = getattr(module, "_WandbInit", None)
    if choose_folder := getattr(starter, "set_sync_dir_suffix", None):

        @functools.wraps(choose_folder)
        def set_sync_dir_suffix(self: object, settings: Any) -> None:
            choose_folder(self, settings)
            _put_aside(settings.sync_file)

        starter.set_sync_dir_suffix = set_sync_dir_suffix


def _put_aside(path: str) -> None:
    """wandb has chosen a folder that did not exist, so whatever is there was written by an earlier life of this work
    item."""
    with unrecorded(), contextlib.suppress(FileNotFoundError):
        os.rename(path, f"{path}.interrupted-{os.stat(path).st_mtime_ns}")
