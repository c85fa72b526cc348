# Bug R2001: fixed.
"""Each machine names its scratch folder in a variable. An actor that empties that for each episode is moved."""

from tools.moves import *


@ray.remote
class Renderer:
    def episode(self):
        shutil.rmtree(folder := os.environ["JOB_SCRATCH"])
        os.makedirs(folder)
        Path(folder, "frame").write_text("pixels")
        return os.listdir(folder)


@ray.remote
class Stager:
    def stage(self):
        Path(os.environ["JOB_TMP"], "part").write_text("rows")

    def clean_up(self):
        shutil.rmtree(os.environ["JOB_TMP"])
        return "clean"


def main():
    for n in 2, 3:
        prefixes[n] = ["env", f"JOB_SCRATCH={OWN}/scratch{n}", f"JOB_TMP={OWN}/tmp{n}"]
        os.makedirs(f"{DIR}/disk{n}/scratch{n}"), os.makedirs(f"{DIR}/disk{n}/tmp{n}")
    machines()
    renderer, stager = Renderer.options(**on(2)).remote(), Stager.options(**on(2)).remote()
    get([renderer.episode.remote(), stager.stage.remote()])
    kill_machine(2)
    got = [outcome(renderer.episode.remote()) for _ in range(2)], outcome(stager.clean_up.remote())
    return differs(got, ([["frame"]] * 2, "clean"))


run(main)
