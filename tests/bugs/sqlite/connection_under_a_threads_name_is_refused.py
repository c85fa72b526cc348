# Bug R87: fixed.
"""A task's pool keeps a SQLite connection under each thread's name. In a replay a piece of work is told the name that
it first had, on another thread, and that one's connection is refused. The task should get its answer."""

import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

from tools.tallies import *

IS_LATER = f"{DIR}/later"


@ray.remote
def total():
    def ask(number):
        if (name := threading.current_thread().name) not in connections:
            connections[name] = sqlite3.connect(":memory:")
        time.sleep(0.3 * (number == is_later))
        return connections[name].execute("select ?", [number]).fetchone()[0]

    with ray.unrecorded():
        is_later, connections = os.path.exists(IS_LATER), {}
    with ThreadPoolExecutor(2) as pool:
        answer = ray.put(sum(pool.map(ask, range(4))))
    Path(IS_LATER).touch()
    time.sleep(0 if is_later or CONTROL else 60)
    return ray.get(answer)


def main():
    start()
    ref = total.remote()
    wait_until(lambda: os.path.exists(IS_LATER))
    if not CONTROL:
        kill(node_of("tasks", "total"))
    return differs(answer(ref, 20), 6)


run(main)
