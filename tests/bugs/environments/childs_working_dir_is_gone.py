# Bug R271: fixed.
"""An actor gave a child a `working_dir`, which was then removed. Its replay raised there, so it died."""

from tools.placement import *


@ray.remote(num_cpus=0)
def child():
    return Path("note").read_text()


@ray.remote(num_cpus=0)
class Launcher:
    notes = ()

    def launch(self, folder):
        self.notes += (ray.get(child.options(runtime_env={"working_dir": folder}).remote()),)
        return self.notes

    def launch_in_own(self):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "note").write_text("own")
            return self.launch(folder)


def main():
    start(3, 2)
    actor = Launcher.options(scheduling_strategy=on(node := another_node())).remote()
    get([actor.launch_in_own.remote(), actor.launch.remote(folder := folder_with({"note": "given"}))])
    shutil.rmtree(folder)
    kill(node)
    return differs(answer(actor.launch_in_own.remote()), ("own", "given", "own"))


run(main)
