# Bug B5950: fixed.
"""Tasks append to one file of their machine, and so does each one's waiter. The machine is lost, and then the workers
that have recovered them on another. All waiters shared one count of what the file had been given.
Right: the second machine's file has every record once."""

import queue
import threading

from tools.moves import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "off"
TASKS, RECORDS = 3, 40


def wait_for_each(jobs, file):
    while True:
        ref, done, record = jobs.get()
        ray.get(ref)
        os.write(file, record)
        done.release()


@ray.remote(max_retries=-1)
def trace(name):
    file, jobs = os.open(f"{OWN}/trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT), queue.SimpleQueue()
    threading.Thread(target=wait_for_each, args=(jobs, file), daemon=True).start()
    for number in range(RECORDS):
        (done := threading.Lock()).acquire()
        jobs.put((ray.put(number), done, b"\n%d waiter %d" % (name, number)))
        os.write(file, b"\n%d main %d" % (name, number))
        done.acquire()
    with ray.unrecorded(saves=False):
        Path(SHARED, f"{name}-{os.getpid()}").touch()
        until(Path(SHARED, "end").exists)


def main():
    machines()
    Path(DIR, "disk2/trace").touch()
    done = [trace.options(**on(2)).remote(it) for it in range(TASKS)]

    def new_workers(known):
        until(lambda: len(set(os.listdir(SHARED)) - known) >= TASKS)
        return set(os.listdir(SHARED)) - known

    first = new_workers(set())
    time.sleep(1)
    kill_machine(2, always=True)
    second = new_workers(first)
    for name in second:
        os.kill(int(name.partition("-")[2]), signal.SIGKILL)
    new_workers(first | second)
    Path(SHARED, "end").touch()
    get(done)
    found = sorted(Path(DIR, "disk3/trace").read_text().split("\n")[1:])
    due = sorted(f"{name} {by} {it}" for name in range(TASKS) for by in ("main", "waiter") for it in range(RECORDS))
    return differs((len(found), sorted(set(found) ^ set(due))[:5]), (len(due), []))


run(main)
