# Bug C2: fixed.
"""A function captures a ref, and its task leaves a thread that reads it later. The driver drops both. No fault. The
thread gets ObjectExpiredError. It should get the value. So should a later task, if the ref was left in a module or
moved there. An actor that a function has captured should still end once nothing uses it."""

from tools.outcomes import *

import gc
import threading

GO, SEEN = Path(DIR, "go"), Path(DIR, "seen")


def launch():
    ref = ray.put(5)

    def read_later():
        while not GO.exists():
            time.sleep(0.05)
        SEEN.write_text(str(ref.future().exception() or ray.get(ref)))

    get(ray.remote(lambda: threading.Thread(target=read_later).start()).remote())
    return CONTROL and ref


@ray.remote(num_cpus=0, resources={"card": 1})
class Model:
    def predict(self):
        return 1


def leave_in_module():
    kept, moved = ray.put(6), [ray.put(7)]
    get(ray.remote(lambda: setattr(json, "kept", kept)).remote())
    get(ray.remote(lambda: setattr(json, "moved", moved.pop())).remote())
    return CONTROL and (kept, moved)


def use_and_drop(ending):
    model, cache = Model.remote(), []

    def task():
        cache.append(lambda: model)
        ray.get(model.predict.remote())
        if ending == "garbage":
            cycle = [model]
            cycle.append(cycle)
        return model if ending == "returns" else 1 / (ending != "raises")

    answer(ray.remote(task).remote())


def main():
    ray.init(num_cpus=1, resources={"card": 1})
    for ending in "plain", "garbage", "returns", "raises":
        use_and_drop(ending)
        gc.collect()
        if differs(answer(Model.remote().predict.remote()), 1):
            return True
    _kept = launch(), leave_in_module()
    gc.collect()
    time.sleep(3)
    GO.touch()
    later = answer(ray.remote(lambda: ray.get([json.kept, json.moved])).remote())
    return differs((until(lambda: SEEN.exists() and SEEN.read_text()), later), ("5", [6, 7]))


run(main)
