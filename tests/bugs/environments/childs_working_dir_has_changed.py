# Bug R158: fixed.
"""An actor and a task give children a `working_dir`, in which a log then grows. Their replays made other calls."""

from tools.placement import *


@ray.remote(num_cpus=0)
def child(path):
    with open(path, "a") as file:
        file.write("x")


@ray.remote(num_cpus=0)
class Launcher:
    count = 0

    def launch(self, folder):
        ray.get(child.options(runtime_env={"working_dir": folder}).remote(os.devnull))
        self.count += 1
        return self.count


@ray.remote(num_cpus=0)
def launch(folder, path, go):
    for _ in range(3):
        ray.get(child.options(runtime_env={"working_dir": folder}).remote(path))
    while not os.path.exists(go):
        time.sleep(0.1)


def main():
    start(3, 2)
    there = {"scheduling_strategy": on(node := another_node())}
    folder = folder_with({"code.py": "", "run.log": ""})
    actor = Launcher.options(**there).remote()
    task = launch.options(**there).remote(folder, path := DIR + "/marks", go := DIR + "/go")
    get(actor.launch.remote(folder))
    until(lambda: os.path.exists(path) and os.path.getsize(path) == 3)
    time.sleep(0.5)
    if not CONTROL:
        Path(folder, "run.log").write_text("a line\n")
    harness.CONTROL = False
    kill(node)
    Path(go).touch()
    return differs((answer(actor.launch.remote(folder)), answer(task), os.path.getsize(path)), (2, None, 3))


run(main)
