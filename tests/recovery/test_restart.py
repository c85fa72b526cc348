"""With `recovery="restart"` an actor fails as on Ray."""

import asyncio

import pytest

import upwell
from support import attempt, until
from upwell.exceptions import ActorDiedError, ActorUnavailableError

KILLS = ["kill_node_of", "kill_worker_of"]


@upwell.remote(recovery="restart")
class Trial:
    def __init__(self, start):
        self.count, self.kept = start, None

    def add(self):
        self.count += 1
        return self.count

    def hang_once(self, path):
        if attempt(path) == 1:
            until(lambda: False)
        return self.count

    def keep(self, refs):
        self.kept = refs[0], upwell.put("made here")

    def read(self):
        return upwell.get(list(self.kept))

    def was_restarted(self):
        return upwell.get_runtime_context().was_current_actor_reconstructed


@upwell.remote(recovery="restart", max_restarts=1, max_task_retries=1)
class Server:
    async def serve(self, path):
        if attempt(path) == 1:
            await asyncio.Event().wait()

    async def take(self, _weights):
        pass


def blob_bytes(testbed):
    return sum(node["blob_bytes"] for node in testbed.list("nodes"))


@pytest.mark.parametrize("kill", KILLS)
def test_by_default_any_loss_ends_it(testbed, kill):
    trial = Trial.remote(0)
    assert upwell.get(trial.add.remote()) == 1
    getattr(testbed, kill)("Trial")
    with pytest.raises(ActorDiedError, match="max_restarts"):
        upwell.get(trial.add.remote())


@pytest.mark.parametrize("kill", KILLS)
def test_a_restart_runs_only_the_constructor_and_fails_the_calls_in_flight(testbed, kill, tmp_path):
    trial = Trial.options(max_restarts=1).remote(upwell.put(10))
    assert upwell.get([trial.add.remote(), trial.was_restarted.remote()]) == [11, False]
    in_flight = trial.hang_once.remote(tmp_path / "runs"), trial.add.remote()
    until((tmp_path / "runs").exists)
    getattr(testbed, kill)("Trial")
    for call in in_flight:
        with pytest.raises(ActorUnavailableError, match="starts again from its constructor"):
            upwell.get(call)
    assert upwell.get([trial.add.remote(), trial.was_restarted.remote()]) == [11, True]
    assert (tmp_path / "runs").read_text() == "."
    (warning,) = testbed.warnings()
    assert "Trial has started again" in warning

    upwell.kill(trial, no_restart=False)
    with pytest.raises(ActorDiedError, match="max_restarts"):
        upwell.get(trial.add.remote())


@pytest.mark.parametrize("kill", KILLS)
def test_calls_with_retries_go_to_the_new_process_in_order(testbed, kill, tmp_path):
    trial = Trial.options(max_restarts=-1, max_task_retries=1).remote(0)
    assert upwell.get(trial.add.remote()) == 1
    in_flight = [trial.hang_once.remote(tmp_path / "runs"), trial.add.remote(), trial.add.remote()]
    until((tmp_path / "runs").exists)
    getattr(testbed, kill)("Trial")
    assert upwell.get(in_flight) == [0, 1, 2]
    assert len(testbed.warnings()) == 1


def test_its_process_holds_the_refs_in_its_state(testbed):
    trial = Trial.remote(0)
    upwell.get(trial.keep.remote([upwell.put(bytes(1 << 20))]))
    dropped = upwell.put(bytes(64 << 20))
    del dropped
    until(lambda: blob_bytes(testbed) < 64 << 20)
    assert upwell.get(trial.read.remote()) == [bytes(1 << 20), "made here"]


def test_a_finished_call_is_forgotten_even_behind_an_open_one(testbed, tmp_path):
    server = Server.remote()
    serving = server.serve.remote(tmp_path / "runs")
    upwell.get([server.take.remote(bytes(1 << 20)) for _ in range(5)])
    until(lambda: blob_bytes(testbed) == 0)
    testbed.kill_node_of("Server")
    upwell.get(serving)
    assert len(testbed.warnings()) == 1
