"""Puts the recorder between a worker's code and each source of input that a replay would find changed."""

from __future__ import annotations

from typing import Any

from upwell._native import Recorder
from upwell._recording import told
from upwell._worker.inputs import (
    appends,
    branches,
    child_changes,
    clocks,
    commands,
    completions,
    databases,
    entropy,
    files,
    gauges,
    handlers,
    hashes,
    http_clients,
    importing,
    locations,
    native_files,
    numpy_clock,
    parallel,
    pools,
    process_groups,
    processes,
    queues,
    responses,
    sockets,
    sources,
    thread_names,
    wakeups,
    wandb_runs,
)


def install() -> None:
    """For the template, once it has imported all that should keep the real functions."""
    outside = files, native_files, databases, commands, pools, processes, responses, http_clients, sockets
    for source in clocks, entropy, gauges, branches, wakeups, completions, queues, *outside, locations, thread_names:
        source.install()
    child_changes.install()
    sources.install()
    importing.install()
    numpy_clock.install()
    hashes.install()
    handlers.install()
    parallel.install()
    process_groups.install()
    wandb_runs.install()


def save() -> Any:
    """What an actor's checkpoint holds for the sake of its inputs."""
    return Recorder.save_timeline(), list(told.items())


def restore(saved: Any) -> None:
    timeline, places = saved
    if timeline:
        Recorder.restore_timeline(timeline)
    told.update(places)
    appends.begin_afresh()
