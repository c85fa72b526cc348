"""A restored worker's other threads wait until its session and its files are in order."""

import operator
import subprocess

import pytest

import upwell
from support import kill_process_of, until

LIBRARY = """
import ctypes, threading, time

calls = 0

def tick():
    global calls
    calls += 1

def loop():
    while not threading.Event().wait(0.001):
        tick()

def start(path, has_native_thread):
    global native
    native = ctypes.CDLL(path)
    threading.Thread(target=loop, daemon=True).start()
    if has_native_thread:
        ctypes.CDLL(None).pthread_create(ctypes.byref(ctypes.c_ulong()), None, native.loop, None)

class SlowHook:
    progress = None

    def counts(self):
        return calls, ctypes.c_int.in_dll(native, "calls").value

    def before_snapshot(self):
        return []

    def after_snapshot(self, *, is_restored):
        if is_restored:
            before = self.counts()
            time.sleep(0.3)
            self.progress = [now - then for now, then in zip(self.counts(), before)]
"""
NATIVE = """
#include <fcntl.h>
#include <unistd.h>
volatile int calls;
void loop(void) { for (;; calls++) usleep(1000), fcntl(0, F_GETFD); }
"""


@upwell.remote
class Host:
    def __init__(self, folder, has_native_thread):
        import sys

        from upwell._core.process import process

        sys.path.append(str(folder))
        import ticking

        ticking.start(str(folder / "native.so"), has_native_thread)
        self.hook = ticking.SlowHook()
        process.snapshot_hooks.append(self.hook)

    def look(self):
        with upwell.unrecorded():
            return self.hook.progress, self.hook.counts()


@pytest.mark.parametrize("has_native_thread", [False, True], ids=["image", "cut"])
def test_a_librarys_threads_wait_for_the_hooks_of_a_restore(idle_testbed, tmp_path, has_native_thread):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "ticking.py").write_text(LIBRARY)
    (folder / "native.c").write_text(NATIVE)
    subprocess.run(["cc", "-shared", "-fPIC", "native.c", "-o", "native.so"], cwd=folder, check=True)
    idle_testbed.start()
    host = Host.remote(folder, has_native_thread)
    upwell.get(host.look.remote())
    kill_process_of(host, tmp_path)
    progress, counts = upwell.get(host.look.remote())
    assert max(progress) <= 1, "each may finish the round that it was in"
    until(lambda: sum(map(operator.gt, upwell.get(host.look.remote())[1], counts)) == 1 + has_native_thread)
