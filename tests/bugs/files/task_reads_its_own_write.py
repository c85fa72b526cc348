# Bug F3: fixed.
"""A task loads a model, trains it for one round and saves it to the same file. Its node dies before it returns.
Nothing was logged, so the re-run loads what it had saved. No warning. Right: 1 round, as an actor's call would give."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def train(path):
    model = json.loads(path.read_text())
    model["rounds"] += 1
    path.write_text(json.dumps(model))
    pause()
    return model["rounds"]


def main():
    start()
    path = folder("models") / "model.json"
    path.write_text('{"rounds": 0}')
    job = train.remote(path)
    pause.kill_node()
    return differs("result and file", (outcome(job), path.read_text()), (1, '{"rounds": 1}'))


run(main)
