# Bug R2005: fixed.
"""Each actor replies with something that the standard library has read for it. None is recorded or noticed, so one
death kills each for good (B3, B7, E7). `replay.md` says that clocks, the PID and variables are the same in a replay."""

from tools.shared_folder import *

READERS = """
import cProfile, email.utils, logging, multiprocessing, os, pstats

def log_record(): return logging.makeLogRecord({"msg": "step"}).relativeCreated
def pid_by_multiprocessing(): return multiprocessing.current_process().pid
def message_id(): return email.utils.make_msgid(domain="example")
def environment(): return dict(os.environ)

def profile():
    (profiler := cProfile.Profile()).runcall(sum, range(9999))
    return pstats.Stats(profiler).total_tt
"""
NAMES = "log_record pid_by_multiprocessing message_id environment profile".split()


@ray.remote(num_cpus=0)
class Simulator:
    steps = 0

    def step(self, name):
        import readers

        self.steps += 1
        return getattr(readers, name)()

    def count(self):
        return self.steps


def main():
    _, doomed, _ = cluster(readers=READERS)
    actors = {name: on(doomed, Simulator).remote() for name in NAMES}
    get([actor.step.remote(name) for name, actor in actors.items() for _ in range(3)])
    kill(doomed)
    return differs({name: answer(it.count.remote()) for name, it in actors.items()}, dict.fromkeys(NAMES, 3))


run(main)
