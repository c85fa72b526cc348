"""For the cases' scripts. No worker imports it."""

import json
import os
import shutil
import sys
import textwrap
import time

import harness
from harness import DIR, cli, get, kill, node_of, psutil, ray, run, until

_MODULES = f"{DIR}-modules"  # A cluster wants an empty folder.


def keep_busy(actor, seconds=5):
    """Calls `work` for long enough that the actor has a checkpoint, of whatever kind. Returns how often."""
    calls, end = 0, time.time() + seconds
    while time.time() < end:
        get(actor.work.remote())
        calls += 1
    return calls


def row_of(name):
    return next(row for row in json.loads(cli("list", "actors", "--json")) if name in row["label"])


def outgrow_fallback(actor, name):
    """Gives `work` far more than is kept behind a checkpoint, and waits for an image. Returns how often."""
    # The next image is paced by the cost of the last, so one amid these calls could put it off for minutes.
    get(actor.__ray_call__.remote(lambda _: os.environ.update(UPWELL_SNAPSHOT_INTERVAL_S="1000")))
    calls = len(get([actor.work.remote(os.urandom(1 << 20)) for _ in range(30)]))
    get(actor.__ray_call__.remote(lambda _: os.environ.pop("UPWELL_SNAPSHOT_INTERVAL_S")))
    assert until(lambda: row_of(name)["restores_from"] == "snapshot" and row_of(name)["replay_steps"] < 10, 90)
    return calls


def own_library():
    """A shared library that may be tampered with, and that no earlier run has had."""
    import _bz2  # noqa: F401

    original = next(it.path for it in psutil.Process().memory_maps() if "libbz2" in it.path or "_bz2" in it.path)
    with open(library := shutil.copy(original, f"{DIR}/libcodec.so"), "ab") as file:
        file.write(os.urandom(8))
    return library


def upgrade(library):
    with open(shutil.copy(library, f"{DIR}/update"), "ab") as update:
        update.write(b"build 2")
    os.replace(f"{DIR}/update", library)


def hide_avx2():
    """A command that has the machines of its mount namespace lack it."""
    with open("/proc/cpuinfo") as real, open(f"{DIR}/cpuinfo", "w") as lesser:
        lesser.write(real.read().replace(" avx2", ""))
    return f"mount --bind {DIR}/cpuinfo /proc/cpuinfo"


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
