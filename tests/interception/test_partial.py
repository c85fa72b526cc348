"""A replay that is tried ahead of a partial snapshot must not go on with other values than its first run has shown."""

import contextlib
import ctypes
import socket

import pytest

import upwell
from interception import matrix
from recovery.pauses import kill_paused, pause_once
from upwell.exceptions import NondeterminismError

RUNS = []


@pytest.mark.parametrize("output", ["append", "file"])
def test_a_task_that_has_inherited_a_count_keeps_it(idle_testbed, tmp_path, output, matrix_by_value):
    @upwell.remote
    def count(server=None):
        RUNS.append(key := str(len(RUNS)))
        if server:
            socket.create_connection(server).detach()
            show(folder, None, key)
            pause_once(tmp_path)
        return key

    (show, shown), folder = matrix.OUTPUTS[output], tmp_path / "shown"
    folder.mkdir()
    idle_testbed.start(1, 1)
    assert [upwell.get(count.remote()) for _ in range(2)] == ["0", "1"]
    with socket.create_server(("127.0.0.1", 0)) as server:
        result = count.remote(server.getsockname())
        kill_paused(tmp_path)
        assert [upwell.get(result)] == shown(folder, None) == ["2"]
    assert [it for it in idle_testbed.warnings() if "a connection to" not in it] == []


@pytest.mark.program(seconds=4)
@pytest.mark.parametrize("output", ["append", "rewrite"])
@pytest.mark.parametrize(("runner", "threads"), [("task", "native"), ("actor", "native"), ("threaded", "python")])
def test_so_does_work_whose_threads_have_raced(testbed, folder, library, runner, threads, output, matrix_by_value):
    def write(server):
        socket.create_connection(server).detach()
        key = str(ctypes.CDLL(library).count_in_race()) if threads == "native" else matrix.from_race()
        with (folder / "log").open("a" if output == "append" else "w") as log:
            log.write(key)
        (folder / "written").mkdir()
        pause_once(folder)
        return key

    class Writer:
        def write(self, server):
            return write(server)

    options = {"max_concurrency": 2} if runner == "threaded" else {"num_cpus": 0}
    writer = None if runner == "task" else upwell.remote(**options)(Writer).remote()
    with socket.create_server(("127.0.0.1", 0)) as server:
        result = (writer.write if writer else upwell.remote(write)).remote(server.getsockname())
        kill_paused(folder)
        assert upwell.get(result) == (folder / "log").read_text()
    assert [it for it in testbed.warnings() if "a connection to" not in it] == []


def test_a_threaded_actors_call_raises_rather_than_differ_from_its_log(testbed, folder, library, matrix_by_value):
    @upwell.remote(max_concurrency=2)
    class Writer:
        def write(self, server):
            socket.create_connection(server).detach()
            with (folder / "log").open("a") as log:
                log.write(key := str(ctypes.CDLL(library).count_in_race()))
            (folder / "written").mkdir()
            pause_once(folder)
            return key

        def ping(self):
            return "pong"

    with socket.create_server(("127.0.0.1", 0)) as server:
        result = (writer := Writer.remote()).write.remote(server.getsockname())
        kill_paused(folder)
        with contextlib.suppress(NondeterminismError):
            assert upwell.get(result) == (folder / "log").read_text()
    assert upwell.get(writer.ping.remote()) == "pong" and testbed.warnings()


@pytest.mark.parametrize("has_raced", [True, False])
def test_an_actors_port_excuses_no_other_difference(testbed, folder, has_raced, matrix_by_value):
    @upwell.remote
    class Client:
        def __init__(self, server):
            self.connection = socket.create_connection(server)

        def write(self):
            key = matrix.from_race()
            self.key = key if has_raced else "same"
            with (folder / "log").open("a") as log:
                print(self.connection.getsockname(), self.key, file=log)

        def state(self):
            return self.key, self.connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)

    with socket.create_server(("127.0.0.1", 0)) as server:
        upwell.get((client := Client.remote(server.getsockname())).write.remote())
        upwell.kill(client, no_restart=False)
        key, error = upwell.get(client.state.remote())
    assert key == (folder / "log").read_text().split()[-1] and (has_raced or not error)
    assert [it for it in testbed.warnings() if "a connection to" not in it] == []
