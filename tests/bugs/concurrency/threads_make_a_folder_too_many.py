# Bug R1305: fixed.
"""A task's two threads make folders that are named by native randomness, and tell an actor. Their workers are killed
once. There was a folder that the task did not report. Right: just those that it reports."""

import threading
from concurrent.futures import ThreadPoolExecutor

from tools.submitting import *


@ray.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self, *names):
        self.count += len(names)
        return self.count


@ray.remote(num_cpus=0.25)
def make_folders(counter, folder):
    lock = threading.Lock()

    def one():
        with lock:
            os.makedirs(f"{folder}/{(name := native_key())}")
            Path(folder, name, "done").write_text("done")
        ray.get(counter.add.remote(name))
        time.sleep(0.05)
        return name

    with ThreadPoolExecutor(2) as pool:
        return sorted(sum(pool.map(lambda _: [one(), one()], range(4)), []))


def main():
    start()
    for attempt in range(12):
        counter, folders = Counter.remote(), [f"{DIR}/out{attempt}-{number}" for number in range(2)]
        refs = [make_folders.remote(counter, folder) for folder in folders]
        until(lambda: get(counter.add.remote()) >= 2 + attempt % 6)
        kill_workers()
        try:
            reported = get(refs)
        except ray.exceptions.RayError as error:
            print(str(error)[-200:])
            return True
        if reported != (made := [sorted(os.listdir(folder)) for folder in folders]):
            print(f"in attempt {attempt + 1} the tasks report 16 folders, and there are {sum(map(len, made))}")
            return True


run(main)
