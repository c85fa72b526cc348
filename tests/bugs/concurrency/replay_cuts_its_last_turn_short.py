# Bug B5800: fixed.
"""A task whose threads take turns computes for a while, yields a count, and loses its worker. Its other thread was
waiting for a result, which is there at once in the replay. That ended the turns before the replay had come to the
yield, so the thread ran first, and the stream failed. Right: the replay sees the count that it has yielded."""

from harness import *

import threading


@ray.remote(num_cpus=0)
def echo():
    pass


@ray.remote(num_cpus=0)
def await_file(path):
    with ray.unrecorded():
        while not path.exists():
            time.sleep(0.02)


@ray.remote(num_cpus=0)
class Switch:
    is_on = False

    def turn_on(self):
        self.is_on = True

    def read(self):
        return self.is_on


@ray.remote(num_cpus=0)
def produce(switch, path):
    def read():
        while not is_slow.is_set():
            ray.get(echo.remote())
        ray.get(await_file.remote(path))
        results.append(None)

    results, is_slow = [], threading.Event()
    (reader := threading.Thread(target=read)).start()
    while not ray.get(switch.read.remote()):
        pass
    is_slow.set()
    time.sleep(1)
    sum(number for number in range(20_000_000))
    yield (count := len(results)), os.getpid()
    reader.join()
    yield count


def main():
    trace, path = Path(new_scratch()), Path(new_scratch(), "done")
    os.environ["UPWELL_TRACE_NOISE"] = str(trace)
    start()
    stream = produce.remote(switch := Switch.remote(), path)
    assert until(lambda: any("Output snapshots end" in file.read_text() for file in trace.iterdir()), 60)
    switch.turn_on.remote()
    count, pid = get(next(stream))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    path.touch()
    try:
        return differs(get(next(stream)), count)
    except ray.exceptions.RayError as error:
        return differs(error, count)


run(main)
