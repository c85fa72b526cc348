# Bug R130: fixed.
"""An actor limits a wait by SIGALRM, and the limit is reached. Its node dies, and in the replay the result was ready at
once, so the reply differed and the actor was ended. It should come back."""

from tools.placement import *


@ray.remote(num_cpus=0)
def slow():
    time.sleep(1)


def expire(*_):
    raise TimeoutError


@ray.remote
class Caller:
    def ask(self):
        signal.signal(signal.SIGALRM, expire)
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        try:
            return ray.get(slow.remote())
        except TimeoutError:
            return signal.getsignal(signal.SIGALRM) is signal.signal(signal.SIGALRM, signal.SIG_IGN) is expire


def main():
    start(3, 2)
    caller = Caller.options(scheduling_strategy=on(node := another_node())).remote()
    get(caller.ask.remote())
    time.sleep(1.2)
    kill(node)
    return differs(answer(caller.ask.remote()), True)


run(main)
