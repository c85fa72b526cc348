# Bug R271: fixed.
"""An actor keeps a function with a `working_dir`, which is then removed. After its replay that cannot be called."""

from tools.placement import *


@ray.remote(num_cpus=0)
def child():
    return Path("note").read_text()


@ray.remote(num_cpus=0)
class Launcher:
    def __init__(self, folder):
        self.child = child.options(runtime_env={"working_dir": folder})

    def launch(self):
        return ray.get(self.child.remote())


def main():
    start(3, 2)
    there = on(node := another_node())
    actor = Launcher.options(scheduling_strategy=there).remote(folder := folder_with({"note": "given"}))
    get(actor.launch.remote())
    shutil.rmtree(folder)
    kill(node)
    return differs(answer(actor.launch.remote()), "given")


run(main)
