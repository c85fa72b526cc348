"""Nothing that a recovery could take back is shown to the outside, even by a bare system call.

The copies of a node's log are frozen for a while, so whatever is seen by then cannot have been saved.
"""

import ctypes
import os
import secrets
import time

import psutil
import pytest

import upwell
from support import here, on_node, until

SYS_WRITE, SYS_OPEN, SYS_ACCESS, SYS_MKDIR = 1, 2, 21, 83
FROZEN_S = 0.7


def bare_calls(library):
    raw = ctypes.CDLL(library).raw
    raw.argtypes = ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_long
    return raw


def by_name(library, folder, text):
    bare_calls(library)(SYS_MKDIR, f"{folder}/{text}".encode(), 0o700, 0)


def by_contents(library, folder, text):
    raw = bare_calls(library)
    raw(SYS_WRITE, raw(SYS_OPEN, f"{folder}/file".encode(), os.O_WRONLY | os.O_APPEND, 0), text.encode(), len(text))


def by_command(library, folder, text):
    ctypes.CDLL(None).system(f"echo {text} >> {folder}/file".encode())


@upwell.remote(num_cpus=0)
class Messenger:
    def call(self, show, *arguments):
        show(*arguments)


@upwell.remote(num_cpus=0, runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "100"}})
class AsyncMessenger:
    """Its outputs wait for output snapshots."""

    async def call(self, show, *arguments):
        show(*arguments)


@upwell.remote(num_cpus=0)
def parent(kind, show, library, folder):
    """Its child's argument is random, so a recovery from before the submission would draw another."""
    beside = on_node(here())
    if kind == "task":
        child = upwell.remote(lambda it, *rest: it(*rest)).options(num_cpus=0, **beside)
    else:
        child = (Messenger if kind == "actor" else AsyncMessenger).options(**beside).remote().call
    upwell.get(child.remote(show, library, folder / "seen", "warm"))
    (folder / "ready").mkdir()
    raw = bare_calls(library)
    while raw(SYS_ACCESS, bytes(folder / "go"), 0, 0):
        time.sleep(0.002)
    upwell.get(child.remote(show, library, folder / "seen", value := f"value-{secrets.token_hex(8)}"))
    return value


@pytest.mark.parametrize(
    ("kind", "show"),
    [("task", by_name), ("task", by_contents), ("task", by_command), ("actor", by_contents), ("async", by_contents)],
)
def test_a_child_changes_nothing_until_its_submission_is_saved(idle_testbed, library, tmp_path, kind, show):
    def seen():
        return " ".join([*os.listdir(tmp_path / "seen"), (tmp_path / "seen/file").read_text()])

    (tmp_path / "seen").mkdir()
    (tmp_path / "seen/file").touch()
    # With an image ahead of the submission, that would itself wait for the copies.
    idle_testbed.start(nodes=4, runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
    status = idle_testbed.cluster.settled_status()
    home = next(it["id"] for it in status["nodes"] if it["id"] != here() and "leader" not in it["roles"])
    holders = next(it["backups"] for it in status["shards"] if it["home"] == home)
    copies = [psutil.Process(it["pid"]) for it in status["nodes"] if it["id"] in holders]
    result = parent.options(**on_node(home)).remote(kind, show, library, tmp_path)
    until((tmp_path / "ready").exists)
    time.sleep(0.05)
    try:
        for copy in copies:
            copy.suspend()
        until(lambda: all(copy.status() == psutil.STATUS_STOPPED for copy in copies))
        (tmp_path / "go").touch()
        time.sleep(FROZEN_S)
        early = seen()
    finally:
        for copy in copies:
            copy.resume()
    assert upwell.get(result, timeout=40) in seen() and "value-" not in early
    idle_testbed.warnings()  # The actor can have no checkpoint.
