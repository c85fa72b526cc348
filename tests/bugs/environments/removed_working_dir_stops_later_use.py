# Bug C2456: fixed.
"""A driver shuts down, and removes its temporary `working_dir`. Its spawned child's first task then raised, and so did
its own next one. Both should have the files as they were."""

from tools.projects import *

SCRIPT = """
    import multiprocessing, pathlib, sys, tempfile
    import upwell as ray

    def read():
        return ray.get(ray.remote(lambda: open("note").read()).remote())

    if __name__ == "__main__":
        with tempfile.TemporaryDirectory() as folder:
            pathlib.Path(folder, "note").write_text("kept")
            ray.init(sys.argv[1], runtime_env={"working_dir": folder})
            ray.shutdown()
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            print(pool.apply(read), read())
"""


def main():
    address = up(1, 2, "--copies", 1)
    return differs(last_line(project({"main.py": SCRIPT}), address), "kept kept")


run(main)
