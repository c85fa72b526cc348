"""Interception by itself, in a process that is no worker."""

import glob
import os
import shutil
import subprocess
import sys
import textwrap

import pytest

from support import PATIENCE_S

PRELUDE = """
import ctypes, os, select, signal, socket, subprocess, sys, threading, time
from upwell._native import Nondeterminism
native = ctypes.CDLL(sys.argv[1])
native.raw.argtypes = ctypes.c_long, ctypes.c_char_p, ctypes.c_long, ctypes.c_long
Nondeterminism.prepare_interception([sys.prefix + "/lib", sys.base_prefix + "/lib"])
Nondeterminism.start_interception()
threads = []
Nondeterminism.after_threads(lambda *_: threads.append(None))

def take():
    is_noisy = Nondeterminism.take_at_reply() or bool(threads)
    threads.clear()
    return is_noisy
assert Nondeterminism.has_interception()

def is_noted(act):
    take()
    act()
    return take()

def settles():
    deadline = time.monotonic() + 20
    while take() and time.monotonic() < deadline:
        time.sleep(0.01)
    return not take()
"""


@pytest.fixture
def run(library, tmp_path):
    def run(program, status=0):
        command = [sys.executable, "-c", PRELUDE + textwrap.dedent(program), library]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == status, done.stdout + done.stderr
        return done.stdout

    return run


def test_a_bare_call_is_noted_with_its_name_and_its_library(run):
    run("""
        assert is_noted(lambda: native.raw(83, b"made", 0o700, 0))
        assert Nondeterminism.cause() == "the system call mkdir, from native.so", Nondeterminism.cause()
        assert os.path.isdir("made")
        assert is_noted(lambda: native.raw(500, None, 0, 0))
        assert Nondeterminism.cause().startswith("system call number 500")
        assert native.keeps_registers()
    """)


def test_what_no_replay_minds_is_not_noted(run):
    run("""
        def use_own_pipe():
            reading, writing = os.pipe()
            os.write(writing, b"x"), select.select([reading], [], []), os.read(reading, 1), os.close(reading)

        def use_thread():
            thread = threading.Thread(target=time.sleep, args=[0.01])
            thread.start(), thread.join()

        def use_event_loop():
            asyncio.run(asyncio.sleep(0.01))

        import asyncio
        for act in [
            lambda: bytearray(1 << 26), lambda: open(os.__file__).read(), lambda: print("shown", flush=True),
            lambda: open(os.devnull, "w").write("gone"), os.cpu_count, os.getpid,
            use_own_pipe, use_thread, use_event_loop,
        ]:
            assert not is_noted(act), (act, Nondeterminism.cause())
    """)


def test_files_sockets_children_and_pipes_that_a_child_may_have_are_noted(run):
    run("""
        reading, writing = os.pipe()
        for act in [
            lambda: open("file", "a").close(), lambda: open("file").read(), lambda: os.path.exists("other"),
            lambda: open("/proc/self/statm").read(), lambda: open("/dev/urandom", "rb").read(1),
            lambda: socket.create_server(("127.0.0.1", 0)), lambda: subprocess.run(["true"]),
            lambda: os.write(writing, b"x"),
        ]:
            assert is_noted(act), act.__code__.co_firstlineno
    """)


def test_a_claim_covers_only_its_own_thread(run):
    run("""
        Nondeterminism.set_ignored(True)
        assert not is_noted(native.draw)
        native.start_drawer()
        assert not take()
        assert is_noted(native.tell_drawer) and "getrandom" in Nondeterminism.cause()
    """)


def test_a_call_that_was_waiting_when_the_flag_was_taken_sets_it_again(run):
    run("""
        os.mkfifo("pipe")
        pipe = os.open("pipe", os.O_RDWR)
        take()
        (reader := threading.Thread(target=os.read, args=[pipe, 1])).start()
        while not take():
            time.sleep(0.01)
        Nondeterminism.set_ignored(True)
        assert is_noted(lambda: (os.write(pipe, b"x"), reader.join()))
    """)


def test_a_native_pool_is_noted_only_when_it_has_had_work(run):
    run("""
        assert is_noted(native.start_pool) and settles()
        assert not is_noted(lambda: time.sleep(0.05))
        assert is_noted(native.use_pool) and Nondeterminism.cause().startswith("a thread of native code") and settles()
    """)


def test_a_native_thread_that_never_waits_is_always_noted(run):
    run("""
        native.start_spinner()
        time.sleep(0.2)
        assert all(take() for _ in range(3))
    """)


def test_signals_work_though_the_program_blocks_them_all(run):
    run("""
        assert is_noted(lambda: native.handles_signal_with_all_blocked() or sys.exit(1))
        assert native.cancels_thread()
        assert native.raw(14, None, 8, 0) < 0 and native.raw(13, None, 8, 0) < 0
    """)


def test_the_program_may_have_its_own_action_for_sigsys(run):
    program = """
        signal.signal(signal.SIGSYS, lambda *_: print("heard", flush=True))
        os.kill(os.getpid(), signal.SIGSYS)
        assert is_noted(native.draw)
        signal.signal(signal.SIGSYS, signal.SIG_DFL)
        os.kill(os.getpid(), signal.SIGSYS)
    """
    assert run(program, status=-31) == "heard\n"


def test_a_stack_too_small_for_a_signal_is_left_alone(run):
    run("assert native.calls_from_tiny_stack()")


def test_a_thread_that_cannot_be_caught_goes_on_and_is_always_noted(run):
    run("""
        if native.sets_smallest_signal_stack() == 0:
            assert all(take() for _ in range(3)) and "cannot be caught" in Nondeterminism.cause()
        assert os.listdir() == []
    """)


def test_children_and_programs_that_replace_it_are_left_as_they_would_be(run):
    program = """
        signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
        if not (child := os.fork()):
            assert not Nondeterminism.has_interception()
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSYS])
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(20)
        assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 7
        assert os.system("exit 3") >> 8 == subprocess.run(["sh", "-c", "exit 3"]).returncode == 3
        assert is_noted(native.draw)
        os.execvp("echo", ["echo", "replaced"])
    """
    assert run(program) == "replaced\n"


GO = """
package main

import "C"
import ("os"; "os/exec"; "runtime"; "sync"; "time")

//export Work
func Work() int {
    var group sync.WaitGroup
    for index := 0; index < 200; index++ {
        group.Add(1)
        go func() { os.Stat("nothing"); time.Sleep(time.Millisecond); runtime.GC(); group.Done() }()
    }
    group.Wait()
    output, _ := exec.Command("echo", "four").Output()
    return len(output)
}

func main() {}
"""


@pytest.mark.skipif(not shutil.which("go"), reason="it needs Go")
def test_go_runs_under_it(run, tmp_path):
    (tmp_path / "work.go").write_text(GO)
    variables = os.environ | {"CGO_ENABLED": "1", "CC": "cc", "GOCACHE": str(tmp_path / "cache")}
    subprocess.run(["go", "build", "-buildmode=c-shared", "-o", "work.so", "work.go"], cwd=tmp_path, env=variables)
    run("""
        go = ctypes.CDLL("./work.so")
        assert is_noted(lambda: go.Work() == 5 or sys.exit(1)) and "cannot be caught" not in Nondeterminism.cause()
        before = Nondeterminism.count()
        assert go.Work() == 5 and Nondeterminism.count() >= before + 200
    """)


@pytest.mark.parametrize("path", glob.glob("/usr/lib/jvm/*/lib/server/libjvm.so")[:1])
def test_a_java_machine_runs_under_it(run, path):
    run(f"""
        word = ctypes.c_void_p
        machine, java, options = word(), word(), (ctypes.c_long * 3)(0x10008)
        assert ctypes.CDLL({path!r}).JNI_CreateJavaVM(ctypes.byref(machine), ctypes.byref(java), options) == 0

        def call(index, *arguments):
            function = ctypes.cast(java, ctypes.POINTER(ctypes.POINTER(word)))[0][index]
            return ctypes.CFUNCTYPE(word, *[word] * (1 + len(arguments)))(function)(java, *arguments)

        def call_static(name, method, signature):
            return call(116, (owner := call(6, name)), call(113, owner, method, signature), None)

        call_static(b"java/lang/System", b"gc", b"()V")
        assert is_noted(lambda: call_static(b"java/util/UUID", b"randomUUID", b"()Ljava/util/UUID;") or sys.exit(1))
        os._exit(0)
    """)


@pytest.mark.heavy
@pytest.mark.program(seconds=50)
@pytest.mark.parametrize("module", ["test_signal", "test_threading", "test_os", "test_subprocess"])
def test_pythons_own_tests_pass_under_it(module, tmp_path, library):
    pytest.importorskip(f"test.{module}")
    program = f"{PRELUDE}\nimport unittest\nunittest.main('test.{module}', argv=['test'])"
    done = subprocess.run([sys.executable, "-c", program, library], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[-5000:]
