"""Waits until an actor has a snapshot."""

from harness import *


def await_snapshot(actor):
    """The actor has `checkpoint="snapshot"`, and a method `rest` that sleeps. Later calls of no length get none."""
    for _ in range(12):
        get(actor.rest.remote())
    for _ in range(100):
        if "snapshot" in cli("list", "actors"):
            return time.sleep(2)
        get(actor.rest.remote())
    raise TimeoutError("no snapshot")
