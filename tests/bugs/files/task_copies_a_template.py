# Bug F1: fixed.
"""A task copies a base model to a working file, which each child trains further. The replay copies the base over the
trained one. Right: the file has had all 10 rounds."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def train(path, round):
    rounds = {*json.loads(path.read_text()), round}
    draft = path.with_suffix(".new")
    draft.write_text(json.dumps(sorted(rounds)))
    draft.replace(path)


@ray.remote
def fine_tune(base, path):
    shutil.copy(base, path)
    for round in range(10):
        ray.get(train.remote(path, round))
        if round == 6:
            pause()
    return "done"


def main():
    start()
    models = folder("models")
    (models / "base.json").write_text("[]")
    job = fine_tune.remote(models / "base.json", models / "tuned.json")
    pause.kill_node()
    return differs(
        "result and rounds", (outcome(job), json.loads((models / "tuned.json").read_text())), ("done", [*range(10)])
    )


run(main)
