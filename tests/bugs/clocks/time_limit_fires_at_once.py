# Bug R5: fixed.
"""A task's thread sleeps for ten minutes, and then tells it to stop. The re-run skips that sleep, which had only
begun, so the task stops at once and returns too little. It should do all 60 steps."""

from tools.tallies import *

import threading


@ray.remote
def evaluate(step):
    time.sleep(0.05)
    return step


@ray.remote
def search():
    out_of_time, scores = threading.Event(), []

    def keep_time():
        time.sleep(600)
        out_of_time.set()

    threading.Thread(target=keep_time, daemon=True).start()
    while len(scores) < 60 and not out_of_time.is_set():
        scores.append(ray.get(evaluate.remote(len(scores))))
    return len(scores)


def main():
    start()
    ref = search.remote()
    node = node_of("tasks", "search")
    time.sleep(1.5)
    kill(node)
    return differs(answer(ref), 60)


run(main)
