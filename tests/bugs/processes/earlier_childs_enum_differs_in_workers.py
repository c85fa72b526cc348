# Bug G2455: fixed.
"""A child that began before its parent's `init` sends its script's enum to that parent's actor. It is unequal there to
the same member."""

from tools.projects import *

SCRIPT = """
    import enum, multiprocessing, sys
    import upwell as ray

    class Colour(enum.Enum):
        RED = 1

    @ray.remote
    class Judge:
        verdicts = ()

        def look(self, colour):
            self.verdicts += (colour == Colour.RED,)
            return self.verdicts

    def by_name(address):
        ray.init(address, namespace="lab")
        by_handle(ray.get_actor("judge"))

    def by_handle(judge):
        ray.get(judge.look.remote(Colour.RED))

    if __name__ == "__main__":
        context = multiprocessing.get_context("spawn")
        with context.Pool(1) as early:
            ray.init(sys.argv[1], namespace="lab")
            judge = Judge.options(name="judge").remote()
            early.apply(by_name, sys.argv[1:])
        print(ray.get(judge.look.remote(Colour.RED)))
        ray.kill(judge)
"""


def main():
    address = up(1, 2, "--copies", 1)
    return differs(last_line(project({"main.py": SCRIPT}), address, seconds=200), "(True, True)")


run(main)
