# Bug O7072: fixed.
"""A program counts its backlog by `ray.util.state.list_tasks(limit=10_000)`, with 3,000 tasks on one node. No fault.
Seen: 2,000, with no warning. Right: 3,000, or a word that it is cut short. The control has 1,500. The default
`limit` is silent too.
"""

from tools.lab_software import *

COUNT = 1500 if CONTROL else 3000
PROGRAM = """
    import sys, time
    import ray
    from ray.util.state import list_tasks

    rollout = ray.remote(lambda: time.sleep(100))
    with ray.batch():
        refs = [rollout.remote() for _ in range(int(sys.argv[1]))]
    time.sleep(3)
    print(len(list_tasks(limit=10_000)))
"""


def main():
    up(1, 1)
    print(got := as_ray(PROGRAM, COUNT), "of", COUNT)
    return got.isdigit() and int(got) != COUNT


run(main)
