# Bug K141: fixed.
"""A constant in the user's module is changed, and each node is drained and started again in turn. Idle actors die for
good, since a drain leaves their calls to be replayed, by the new code. They should keep their state."""

from tools.commands import *

MODULE = """
    RATE = 1

    class Plain:
        total = 0

        def step(self):
            self.total += RATE
            return self.total

        def read(self):
            return self.total
"""


def main():
    script("model.py", MODULE)
    sys.path.insert(0, str(WORK))
    import model

    start(4, 2)
    actors = {number: ray.remote(num_cpus=0)(model.Plain).remote() for number in range(4)}
    for actor in actors.values():
        get([actor.step.remote() for _ in range(5)])
    time.sleep(3)
    if not CONTROL:
        script("model.py", MODULE.replace("RATE = 1", "RATE = 10"))
    for node in range(1, 5):
        cli("drain", f"{node:08x}")
        up(4, 2)

    def outcome(actor):
        try:
            return get(actor.read.remote())
        except Exception as error:
            return type(error).__name__

    return differs({name: outcome(actor) for name, actor in actors.items()}, dict.fromkeys(actors, 5))


run(main)
