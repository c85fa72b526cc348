"""Puts the recorder between a worker's code and each source of input that a replay would find changed."""

from __future__ import annotations

from typing import Any

from upwell._core.recording import told
from upwell._native import Recorder
from upwell._worker.effects import clocks, gauges, hashes, machine, numpy_clock, signal_handlers, tracebacks, variables
from upwell._worker.effects.files import event_files, native_files, opening, sources
from upwell._worker.effects.identity import locations
from upwell._worker.effects.network import binding, http_clients, responses, sockets
from upwell._worker.effects.processes import child_changes, commands, forks, parallel, pools, process_groups, wandb_runs
from upwell._worker.effects.sqlite import databases
from upwell._worker.replay import appends, completions, entropy, importing, input_streams, queues, thread_names, wakeups


def install() -> None:
    """For the template, once it has imported all that should keep the real functions."""
    outside = opening, native_files, databases, commands, pools, forks, responses, http_clients, sockets
    for source in (
        clocks,
        entropy,
        gauges,
        input_streams,
        wakeups,
        completions,
        queues,
        *outside,
        locations,
        binding,
        thread_names,
        machine,
        variables,
        tracebacks,
    ):
        source.install()
    child_changes.install()
    sources.install()
    importing.install()
    numpy_clock.install()
    hashes.install()
    signal_handlers.install()
    parallel.install()
    process_groups.install()
    wandb_runs.install()
    event_files.install()


def save() -> Any:
    """What an actor's checkpoint holds for the sake of its inputs."""
    return Recorder.save_timeline(), list(told.items()), True


def restore(saved: Any) -> None:
    timeline, places, *rest = saved
    tracebacks.are_logged = any(rest)  # Formats 35 and 36 have no more.
    if timeline:
        Recorder.restore_timeline(timeline)
    told.update(places)
    appends.begin_afresh()
