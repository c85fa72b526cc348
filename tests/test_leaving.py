"""What a program has submitted stays on its cluster, through `shutdown()` and until Python has ended."""

import pytest

from support import run_script, until


def test_first_use_after_shutdown_returns_to_the_named_cluster(shared_cluster):
    source = """
        import sys, upwell
        upwell.init(sys.argv[1], namespace="kept")
        nodes = len(upwell.nodes())
        upwell.shutdown()
        print(len(upwell.nodes()) == nodes, upwell.get_runtime_context().namespace)
    """
    assert run_script(source, shared_cluster.address).stdout == "True kept\n"


def test_the_earliest_exit_handler_is_served_and_a_later_finalizer_is_refused():
    source = """
        import atexit, os
        atexit.register(lambda: print(upwell.get(ref), flush=True))
        import upwell

        class Late:
            def __del__(self, put=upwell.put, write=os.write, lost=upwell.exceptions.SessionLost):
                try:
                    put(0)
                except lost:
                    write(1, b"refused")

        upwell.init(num_cpus=1)
        ref, late = upwell.put(7), Late()
    """
    assert run_script(source).stdout == "7\nrefused"


@pytest.mark.parametrize("ending", ["pass", "raise KeyError"])
def test_shutdown_waits_until_an_executors_calls_are_saved(ending, shared_cluster, tmp_path):
    source = """
        import contextlib, os, sys, upwell
        from upwell.util.executor import Executor
        with contextlib.suppress(KeyError), upwell.init(sys.argv[1]):
            executor = Executor(1)
            for number in range(10):
                executor.submit(os.mkdir, f"{sys.argv[2]}/{number}")
            exec(sys.argv[3])
    """
    run_script(source, shared_cluster.address, tmp_path, ending)
    until(lambda: len(list(tmp_path.iterdir())) == 10)


def test_a_private_node_does_not_inherit_blocked_signals():
    source = """
        import signal, upwell
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM, signal.SIGINT, signal.SIGCHLD})
        upwell.init(num_cpus=1)
        print(upwell.get(upwell.remote(lambda: signal.pthread_sigmask(signal.SIG_BLOCK, ())).remote()))
    """
    assert run_script(source).stdout == "set()\n"
