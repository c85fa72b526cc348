# Bug G1612: fixed.
"""A task writes a file in its `working_dir`, and the driver reloads an edited module. The next task gets a new folder.
It should still find the file."""

from tools.projects import *

MAIN = """
    import importlib, pathlib, sys
    import upwell, plots

    upwell.init(num_cpus=1, runtime_env={"working_dir": "."})

    @upwell.remote
    def log(line):
        with open("results.txt", "a") as file:
            file.write(line)
        return pathlib.Path("results.txt").read_text()

    upwell.get(log.remote("a"))
    if sys.argv[1] == "False":
        pathlib.Path("plots.py").write_text("WIDTH = 22")
        importlib.reload(plots)
    print(upwell.get(log.remote("b")))
"""


def main():
    return differs(last_line(project({"main.py": MAIN, "plots.py": "WIDTH = 1"}), CONTROL), "ab")


run(main)
