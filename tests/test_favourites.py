"""Who goes first on a crowded node."""

import os
import time

import pytest

import upwell
from support import Counter, until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root may make a worker less nice")


@upwell.remote
class Simulator:
    def step(self):
        end_s = time.thread_time() + 0.005
        while time.thread_time() < end_s:
            pass

    def pid(self):
        return os.getpid()


@upwell.remote
class Rollout:
    def play(self, simulator, learner):
        upwell.get([learner.add.remote(), *(simulator.step.remote() for _ in range(10))])


def test_an_actor_that_many_call_goes_ahead_of_the_simulators_while_they_crowd_its_node():
    with upwell.init(num_cpus=1):
        learner, pairs = Counter.remote(), [(Rollout.remote(), Simulator.remote()) for _ in range(8)]
        pids = upwell.get([actor.pid.remote() for actor in (learner, *(simulator for _, simulator in pairs))])

        def lead():
            learners, *simulators = (os.getpriority(os.PRIO_PROCESS, pid) for pid in pids)
            return max(simulators) - learners

        def play():
            upwell.get([rollout.play.remote(simulator, learner) for rollout, simulator in pairs])

        assert lead() == 0
        until(lambda: play() or lead() > 0)
        until(lambda: lead() == 0)


def test_an_actor_that_has_made_itself_nicer_is_never_favoured():
    with upwell.init(num_cpus=1):
        modest, learner = Counter.remote(), Counter.remote()
        upwell.get(modest.__ray_call__.remote(lambda _: os.setpriority(os.PRIO_PROCESS, 0, 17)))
        pairs = [(Rollout.remote(), Simulator.remote()) for _ in range(8)]
        modests, learners = upwell.get([modest.pid.remote(), learner.pid.remote()])
        usual, favoured = os.getpriority(os.PRIO_PROCESS, learners), []

        def play():
            upwell.get([it.play.remote(simulator, called) for it, simulator in pairs for called in (modest, learner)])
            assert os.getpriority(os.PRIO_PROCESS, modests) == 17
            favoured.append(os.getpriority(os.PRIO_PROCESS, learners) < usual)
            return sum(favoured) == 3

        until(play)
