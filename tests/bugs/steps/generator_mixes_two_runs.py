# Bug R1404: fixed.
"""A generator numbers the members of a set of partials, and its node dies half way. Some members came twice, and others
never."""

from tools.shared_folder import *
import functools

LEVELS = 300


@ray.remote
def sweep():
    for episode, make_level in enumerate({functools.partial(int, level) for level in range(LEVELS)}):
        yield episode, make_level()
        time.sleep(0.01)


def main():
    _, doomed, _ = cluster()
    levels = []
    for ref in on(doomed, sweep).remote():
        levels.append(answer(ref)[1])
        if len(levels) == LEVELS // 2:
            kill(doomed)
    return differs(
        f"{len(levels)} items of {len(set(levels) & set(range(LEVELS)))} levels", f"{LEVELS} items of {LEVELS} levels"
    )


run(main)
