# Bug G2455: fixed.
"""A spawned child sends its script's enum to its parent's actor, where it was unequal to the same member. That took a
submitted script. A handle among a spawned child's arguments raised."""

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

    def by_handle(judge):
        ray.get(judge.look.remote(Colour.RED))

    if __name__ == "__main__":
        context = multiprocessing.get_context("spawn")
        ray.init(sys.argv[1])
        (child := context.Process(target=by_handle, args=(judge := Judge.remote(),))).start()
        child.join()
        print(ray.get(judge.look.remote(Colour.RED)))
"""


def main():
    address, folder = up(1, 3, "--copies", 1), project({"main.py": SCRIPT})
    commands = [sys.executable], [UPWELL, "submit", "--dir", DIR, "--wait"]
    got = [subprocess.check_output([*it, "main.py", address], cwd=folder, text=True).strip() for it in commands]
    return differs(got, ["(True, True)"] * 2)


run(main)
