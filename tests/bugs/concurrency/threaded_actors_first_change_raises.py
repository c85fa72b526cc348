# Bug S7014: fixed.
"""A threaded actor names a folder by a native draw. Its worker is killed while its first such call waits for a
snapshot. The call fails. Takes: one ordinary fault, in a window of the actor's first change. Seen:
`NondeterminismError: ... it came to a change to ... in place of those that it had made`, though no folder had been
made, and nothing had been shown. The actor's other calls succeed. Two of three whole runs of promises/run.py met it.
Right: the call is run again with a new draw, as in a plain actor.
"""

import ctypes
import random
import threading

import harness
from tools.job_listings import *


class Recorder:
    def __init__(self, folder):
        self.folder, self.lock = folder, threading.Lock()

    def add(self, number):
        time.sleep(random.random() / 20)
        with self.lock:
            token = ctypes.create_string_buffer(4)
            ctypes.CDLL(None).getrandom(token, 4, 0)
            os.makedirs(f"{self.folder}/{number}-{token.raw.hex()}")


def main():
    start(3, 4)
    actor, end, tried = (
        ray.remote(num_cpus=0, max_concurrency=3)(Recorder),
        time.monotonic() + (15 if CONTROL else 170),
        0,
    )
    while time.monotonic() < end:
        batch = []
        for _ in range(8):  # Of different ages when the kill comes.
            recorder = actor.remote(folder := f"{DIR}/files/{(tried := tried + 1)}")
            batch.append((folder, recorder, [recorder.add.remote(number) for number in range(8)]))
            time.sleep(0.15)
        time.sleep(random.uniform(0.3, 1))
        workers = [
            worker
            for node in harness._pids
            for template in family(node)[0].children()
            for worker in template.children()
        ]
        harness._kill_all([] if CONTROL else workers)
        for folder, recorder, refs in batch:
            try:
                get(refs, 60)
            except ray.exceptions.NondeterminismError as error:
                print(
                    f"actor {tried} or so: {str(error)[:200]}\nthe calls that have a folder: "
                    f"{sorted(it[0] for it in os.listdir(folder))}"
                )
                return True
            ray.kill(recorder)
    print(f"all {tried} actors were right")


run(main)
