# Bug R273: open.
"""A task has made no call, only a file that its `finally` removes. It is cancelled as its node dies. The file stays."""

from _tools import *


@ray.remote(num_cpus=0)
def work(marker):
    try:
        marker.touch()
        time.sleep(60)
    finally:
        marker.unlink()


def main():
    start(3, 2)
    task = work.options(scheduling_strategy=on(node := another_node())).remote(marker := Path(DIR, "busy"))
    assert until(marker.exists)
    time.sleep(0.2)
    kill(node)
    ray.cancel(task)
    answer(task)
    return differs(marker.exists(), False)


run(main)
