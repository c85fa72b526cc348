# Bug S7006: fixed.
"""ERROR in place of a result, with the call's effect LOST. It takes no fault but one call that ends its worker.
Seen, with default options: a call puts or returns 25 MB and ends well. The next call, which was already queued, ends
the process (`os._exit`, a C library's `exit`, or SIGKILL). The *first* call raises `CallCrashedError`, and the actor
goes on without its effect. Right: only the crashing call fails, as it does with a small value (the control). Also
seen, 3 times of 3: with `max_restarts=0`, `weights.remote()` followed by a `stop.remote()` that calls `sys.exit(0)`
gives `ActorDiedError` for the weights. And once: a call that had already called another actor was left out all the
same. In an async actor, twice of twice, every call that overlapped the crash failed too, since the worker's last
words are in that backlog.
"""

from harness import *

SIZE = 10 if CONTROL else 25 << 20


@ray.remote
class Learner:
    def __init__(self):
        self.updates = 0

    def update(self, how):
        self.updates += 1
        weights = np.ones(SIZE, np.uint8)
        self.weights = ray.put(weights) if how == "put" else None
        return weights if how == "result" else None

    def bad_input(self):
        os._exit(1)

    def count(self):
        return self.updates


def outcome(ref):
    try:
        value = get(ref)
        return value if isinstance(value, int) else "returned"
    except ray.exceptions.RayError as error:
        return type(error).__name__


def main():
    start(3, 2)
    wrong = []
    for how in "put", "result":
        learner = Learner.remote()
        refs = [learner.update.remote(how), learner.bad_input.remote(), learner.count.remote()]
        seen = [outcome(ref) for ref in refs]
        if seen != ["returned", "CallCrashedError", 1]:
            wrong.append(f"{how}: {seen}")
    time.sleep(6)  # For the workers' lines to come first.
    print(f"the calls gave {wrong}" if wrong else "only the call that crashed failed")
    return bool(wrong)


run(main)
