"""For the cases' scripts. No worker imports it."""

import os
import shutil
import sys
import textwrap
import time

import harness
from harness import DIR, get, kill, node_of, ray

_MODULES = f"{DIR}-modules"  # A cluster wants an empty folder.


def keep_busy(actor, seconds=5):
    """Calls `work` for long enough that the actor has a checkpoint, of whatever kind. Returns how often."""
    calls, end = 0, time.time() + seconds
    while time.time() < end:
        get(actor.work.remote())
        calls += 1
    return calls


def lose(name):
    kill(node_of("actors", name))


def answer(refs, timeout=25):
    """An error or a hang is an answer too, and a wrong one."""
    try:
        return get(refs, timeout)
    except ray.exceptions.RayError as error:
        print(error)
        return type(error).__name__


def differs(got, expected):
    time.sleep(0.5)  # Warnings come first.
    print(f"got {got}, expected {expected}")
    return got != expected


def module(name, source, folder="site-packages"):
    """Before the cluster starts. In `site-packages` it is an installed library, and anywhere else the user's own."""
    folder = os.path.join(_MODULES, folder)
    os.makedirs(folder, exist_ok=True)
    with open(os.path.join(folder, f"{name}.py"), "w") as file:
        file.write(textwrap.dedent(source))
    sys.path.append(folder)
    os.environ["PYTHONPATH"] = os.pathsep.join([os.environ.get("PYTHONPATH", ""), folder])


def run(main):
    def tidily():
        try:
            return main()
        finally:
            shutil.rmtree(_MODULES, ignore_errors=True)

    harness.run(tidily)
