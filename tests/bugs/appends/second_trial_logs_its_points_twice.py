# Bug F7047: fixed.
"""TWICE, silent; one death. Trials of a sweep are tasks that log to TensorBoard. One runs in a worker that has had
an earlier trial, and its node dies. The replay begins a second event file in the trial's folder, and writes every
point again. Nothing warns. Right: one file, with each point once, as for the first trial of a worker (`--first`).
"""

from tools.lost_actors import *

import collections
import struct


@ray.remote
def trial(folder, steps):
    from tensorboard.summary import Writer

    writer = Writer(folder)
    for step in range(steps):
        writer.add_scalar("reward", float(step), step)
        time.sleep(0.1)
    writer.close()


def points_in(folder):
    from tensorboard.compat.proto.event_pb2 import Event

    counts = collections.Counter()
    for name in os.listdir(folder) if os.path.exists(folder) else ():
        with open(os.path.join(folder, name), "rb") as file:
            while len(header := file.read(12)) == 12:
                event = Event.FromString(file.read(struct.unpack("Q", header[:8])[0] + 4)[:-4])
                counts[event.step] += len(event.summary.value)
    return counts


def main():
    start(3, 1)
    runs = tempfile.mkdtemp(dir=DIR)
    if "--first" not in sys.argv:
        for n in range(3):
            get(trial.options(**on(1)).remote(f"{runs}/earlier{n}", 1))
    ref = trial.options(**on(1)).remote(folder := f"{runs}/last", 40)
    while not os.path.exists(folder) or sum(os.path.getsize(f"{folder}/{it}") for it in os.listdir(folder)) < 800:
        time.sleep(0.05)
    kill(ray.nodes()[1]["NodeID"])
    get(ref, 90)
    counts = points_in(folder)
    print(f"{sum(counts.values())} points for 40 steps, in {sorted(os.listdir(folder))}")
    return sum(counts.values()) != 40


run(main)
