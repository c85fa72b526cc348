# Bug R540: open.
# Symptom: "got NondeterminismError"
"""A task sends a native draw to an actor, and then appends to a file inside `unrecorded`. That is taken for the reading
of a secret, so its output snapshots do not outlast `upwell down` and `upwell up`, and it raises. Right: it returns its
draw. The control says `saves=True`."""

import ctypes

from harness import *


@ray.remote(num_cpus=0)
class Notes:
    def __init__(self):
        self.seen = []

    def add(self, note):
        self.seen.append(note)

    def read(self):
        return self.seen


@ray.remote(num_cpus=0, checkpoint="every_output")
def draw(notes, saves):
    ctypes.CDLL(None).getrandom(buffer := ctypes.create_string_buffer(8), 8, 0)
    ray.get(notes.add.remote(buffer.raw))
    with ray.unrecorded(saves=saves):
        with open(f"{DIR}/began", "a") as began:
            began.write(".")
        while not os.path.exists(f"{DIR}/go"):
            time.sleep(0.02)
    return buffer.raw


def main():
    ray.init(address := up(), namespace="kept")
    notes, holder = (Notes.options(name=it, lifetime="detached").remote() for it in ("notes", "holder"))
    get(holder.add.remote([draw.remote(notes, CONTROL or None)]))
    assert until(lambda: os.path.exists(f"{DIR}/began"))
    ray.shutdown()
    cli("down")
    Path(DIR, "go").touch()
    cli("up")
    ray.init(address, namespace="kept")
    [[ref]], [sent] = (get(ray.get_actor(it).read.remote()) for it in ("holder", "notes"))
    try:
        return differs(get(ref), sent)
    except ray.exceptions.NondeterminismError as error:
        return differs(type(error).__name__, sent)


run(main)
