"""The life of a script and of the cluster that it starts."""

import os
import re
import signal
import subprocess
import sys
import threading

import numpy
import psutil
import pytest

import upwell
from support import Counter, LocalCluster, echo, is_running, once_exists, run_script, script, until
from upwell import get, put, remote

pytestmark = pytest.mark.usefixtures("disconnected")


def test_first_use_connects_and_definitions_outlive_a_shutdown():
    for _ in range(2):
        assert not upwell.is_initialized()
        assert get(echo.remote(Counter.remote().add.remote())) == 1
        assert upwell.is_initialized()
        upwell.shutdown()


def test_a_second_init_is_an_error_unless_ignored():
    upwell.init(num_cpus=1, include_dashboard=False, local_mode=False, _system_config={}, redis_address=None)
    with pytest.raises(RuntimeError, match="twice"):
        upwell.init()
    upwell.init(ignore_reinit_error=True)


def test_after_a_shutdown_arrays_stay_readable_and_refs_are_refused():
    ref = put(numpy.ones(1 << 20))
    array = get(ref)
    upwell.shutdown()
    assert array.all()
    with pytest.raises(ValueError):
        get(ref)


def test_resources_are_reported_held_and_given_back():
    upwell.init(num_cpus=2, num_gpus=1, resources={"licence": 1})
    total = upwell.cluster_resources()
    usual = {
        name: total[name] for name in ("memory", "object_store_memory", "node:127.0.0.1", "node:__internal_head__")
    }
    assert total == {"CPU": 2, "GPU": 1, "licence": 1} | usual
    holder = Counter.options(num_gpus=0.5, resources={"licence": 1}).remote()
    get(holder.add.remote())
    until(lambda: upwell.available_resources() == {"CPU": 1, "GPU": 0.5} | usual)
    waiting = echo.options(resources={"licence": 1}).remote("my turn")
    assert upwell.wait([waiting], timeout=0.05) == ([], [waiting])
    upwell.kill(holder)
    assert get(waiting) == "my turn"
    until(lambda: upwell.available_resources() == total)


def test_workers_get_the_drivers_path_and_the_programs_environment(tmp_path, monkeypatch):
    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    (tmp_path / "marker").touch()
    upwell.init(num_cpus=1, runtime_env={"env_vars": {"FLAVOUR": "salt"}, "working_dir": str(tmp_path)})
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib" / "only_here.py").write_text("ANSWER = 42")
    monkeypatch.syspath_prepend(tmp_path / "lib")

    @remote
    def look():
        variables = os.environ["FLAVOUR"], os.environ["OMP_NUM_THREADS"]
        return __import__("only_here").ANSWER, *variables, os.path.exists("marker")

    assert get(remote(lambda: get(look.remote())).remote()) == (42, "salt", "1", True)


def test_ctrl_c_interrupts_a_get_and_spares_the_cluster(tmp_path, request):
    # A shell starts background jobs with this signal ignored, and Python then leaves it so.
    inherited = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, inherited))
    ref = once_exists.remote(tmp_path / "go", "done")
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.05, signal.pthread_kill, (threading.get_ident(), signal.SIGINT)).start()
        get(ref)
    (tmp_path / "go").touch()
    assert get(ref) == "done"


def test_workers_are_nicer_than_their_driver_and_in_its_session_where_that_counts():
    session, niceness = get(remote(lambda: (os.getsid(0), os.nice(0))).remote())
    assert (session, niceness) == (os.getsid(0), min(os.nice(0) + 10, 19))


def test_the_terminal_neither_interrupts_nor_stops_the_cluster():
    source = """
        import os, signal, time, upwell
        os.open(os.ttyname(0), os.O_RDWR)  # It becomes this session's terminal.
        signal.signal(signal.SIGINT, signal.default_int_handler)
        prompt = upwell.remote(max_retries=0)(lambda: os.read(os.open("/dev/tty", os.O_RDONLY), 1))
        upwell.init(num_cpus=1)
        try:
            print("ready", flush=True)
            while True:
                time.sleep(0.01)
        except KeyboardInterrupt:
            try:
                upwell.get(prompt.remote(), timeout=60)
            except OSError as error:
                print("no terminal" if "/dev/tty" in str(error) else error)
    """
    keyboard, terminal = os.openpty()
    pipes = {"stdin": terminal, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(script(source), start_new_session=True, **pipes) as driver:
        assert driver.stdout.readline() == "ready\n"
        os.write(keyboard, b"\x03")
        assert driver.stdout.read() == "no terminal\n"
    os.close(keyboard)
    os.close(terminal)


@pytest.mark.parametrize("ending", ["pass", "raise ValueError", "os._exit(0)", "os.kill(os.getpid(), 9)"])
def test_the_cluster_ends_however_the_script_does(ending):
    source = f"""
        import os, upwell
        actor = upwell.remote(type("Idle", (), {{}})).remote()
        print(upwell.get(actor.__ray_ready__.remote()), flush=True)
        input()
        {ending}
    """
    with subprocess.Popen(script(source), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
        assert driver.stdout.readline() == "True\n"
        family = [child.pid for child in psutil.Process(driver.pid).children(recursive=True)]
        driver.communicate("\n")
    assert family
    until(lambda: not any(map(is_running, family)))


def test_a_forked_child_leaves_its_parents_cluster_alone():
    run_script("""
        import os, sys, upwell
        ref = upwell.put(1)
        if os.fork() == 0:
            sys.exit(upwell.is_initialized())
        assert os.wait()[1] == 0
        assert upwell.get(ref) == 1
    """)


@pytest.mark.parametrize("shown", [True, False])
def test_prints_reach_the_driver_in_whole_lines(shown):
    done = run_script(f"""
        import sys, upwell
        upwell.init(log_to_driver={shown})

        @upwell.remote
        def chatty():
            print("one", "line")
            print("unfinished", end="", file=sys.stderr)

        upwell.get(chatty.remote())
    """)
    assert (done.stdout.startswith("(chatty pid=") and done.stdout.endswith(") one line\n")) == shown
    assert (") unfinished\n" in done.stderr) == shown


def test_what_c_code_and_subprocesses_write_reaches_the_script():
    done = run_script("""
        import ctypes, subprocess, upwell

        @upwell.remote
        def noisy():
            ctypes.CDLL(None).puts(b"from C")
            subprocess.run("echo out; echo err >&2", shell=True, check=True)

        upwell.get(noisy.remote())
    """)
    assert re.fullmatch(r"\(noisy pid=\d+\) from C\n\(noisy pid=\d+\) out\n", done.stdout)
    assert re.fullmatch(r"\(noisy pid=\d+\) err\n", done.stderr)


def test_a_worker_that_is_slow_to_start_is_not_reported(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import os, time; time.sleep(3.5 * ('UPWELL_SOCKET' in os.environ))")
    source = "import upwell; print(upwell.get(upwell.remote(lambda: 1).remote()))"
    done = run_script(source, env=os.environ | {"PYTHONPATH": str(tmp_path)})
    assert (done.stdout, done.stderr) == ("1\n", "")


def test_values_beyond_the_stores_size_spill_and_come_back():
    upwell.init(num_cpus=1, object_store_memory=32 << 20)
    refs = [put(numpy.full(1 << 19, n)) for n in range(40)]
    total = remote(lambda array: int(array.sum()))
    assert get(total.remote_many(refs)) == [n << 19 for n in range(40)]
    assert [array[-1] for array in get(refs)] == list(range(40))
    assert get(total.remote(numpy.ones(8 << 20))) == 8 << 20


@pytest.mark.parametrize("checkpoint", ["auto", "pickle"])
def test_a_replay_prints_nothing_and_an_actor_that_cannot_be_saved_is_reported(checkpoint):
    done = run_script(f"""
        import upwell

        @upwell.remote(checkpoint={checkpoint!r})
        class Unsaveable:
            def __init__(self):
                self.obstacle = (_ for _ in ())

            def say(self, word):
                print(word)

        actor = Unsaveable.remote()
        upwell.get(actor.say.remote("before"))
        upwell.kill(actor, no_restart=False)
        upwell.get(actor.say.remote("after"))
    """)
    assert [line.split()[-1] for line in done.stdout.splitlines()] == ["before", "after"]
    assert done.stderr.count("Unsaveable cannot be checkpointed") == (checkpoint == "pickle")


@pytest.mark.parametrize("checkpoint", ["auto", "snapshot"])
def test_an_actor_comes_back_with_what_no_pickle_holds(checkpoint):
    @remote(checkpoint=checkpoint)
    class Audited:
        def __init__(self):
            self.events = []
            sys.addaudithook(lambda event, _: event == "sale" and self.events.append(event))

        def sell(self):
            sys.audit("sale")
            return len(self.events)

    upwell.init(num_cpus=1)
    actor = Audited.remote()
    assert get(actor.sell.remote()) == 1
    upwell.kill(actor, no_restart=False)
    assert get(actor.sell.remote()) == 2


def test_a_pool_is_pickled_unless_it_has_an_initialiser():
    for initializer, warnings in (None, 0), ("int", 1):
        done = run_script(f"""
            import time
            import upwell
            from upwell.util.multiprocessing import Pool

            upwell.init(num_cpus=1)
            pool = Pool(1, {initializer}, ray_remote_args={{"checkpoint": "pickle"}})
            for _ in range(150):
                pool.apply(time.sleep, (0.02,))
        """)
        assert done.stderr.count("PoolActor cannot be checkpointed") == warnings


def test_work_that_no_node_can_fit_says_so(stderr):
    upwell.init(num_cpus=1)
    _waiting = echo.options(num_cpus=64).remote(1)
    until(lambda: "echo" in stderr())


def test_auto_finds_the_cluster_in_the_usual_folder(monkeypatch, tmp_path):
    monkeypatch.delenv("UPWELL_HOME")
    monkeypatch.setenv("HOME", str(tmp_path))
    cluster = LocalCluster(str(tmp_path / ".upwell/cluster"))
    cluster.up(1, 1)
    try:
        with upwell.init("auto") as connection:
            assert connection["address"] == cluster.address
    finally:
        cluster.down()


def test_an_actor_prints_under_its_own_repr_even_after_a_recovery():
    done = run_script("""
        import upwell

        @upwell.remote(checkpoint="every_call")
        class Arm:
            def __repr__(self):
                return "left arm"

            def say(self, text):
                print(text)

        arm = Arm.remote()
        upwell.get(arm.say.remote("before"))
        upwell.kill(arm, no_restart=False)
        upwell.get(arm.say.remote("after"))
    """)
    assert [line.partition(" pid=")[0] for line in done.stdout.splitlines()] == ["(left arm"] * 2


def test_workers_import_from_the_code_search_path(tmp_path):
    (tmp_path / "elsewhere.py").write_text("ANSWER = 42")
    run_script(f"""
        import upwell

        upwell.init(job_config=upwell.job_config.JobConfig(code_search_path=[{str(tmp_path)!r}]))
        assert upwell.get(upwell.remote(lambda: __import__("elsewhere").ANSWER).remote()) == 42
    """)


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_child_process_joins_its_parents_cluster(tmp_path, method):
    source = """
import multiprocessing, sys
import upwell

@upwell.remote
class Box:
    def swap(self, value):
        old, self.value = getattr(self, "value", None), value
        return old

@upwell.remote
def read():
    return open("note.txt").read()

def child():
    note = upwell.get(read.remote()) if sys.argv[1] == "fork" else "hello"
    upwell.get(upwell.get_actor("box").swap.remote(note))

if __name__ == "__main__":
    upwell.init(num_cpus=1, runtime_env={"working_dir": sys.argv[2]})
    box = Box.options(name="box").remote()
    process = multiprocessing.get_context(sys.argv[1]).Process(target=child)
    process.start()
    process.join()
    print(upwell.get(box.swap.remote(None)))
"""
    (tmp_path / "note.txt").write_text("hello")
    (tmp_path / "program.py").write_text(source)
    command = [sys.executable, tmp_path / "program.py", method, tmp_path]
    assert subprocess.check_output(command, text=True).strip() == "hello"
