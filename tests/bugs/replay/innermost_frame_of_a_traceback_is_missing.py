# Bug R2004: fixed.
"""With no fault, a task asks where its `open` failed, by `extract_tb(tb, limit=-1)`. It gets no frame, and raises
IndexError; `format_exc(limit=-1)` has none either (B3, B5). R1401 drops the engine's frames after the limit is
applied."""

from tools.shared_folder import *


@ray.remote
def load(path, limit):
    try:
        open(path)
    except OSError as error:
        return traceback.extract_tb(error.__traceback__, limit=limit)[-1].name


def main():
    cluster()
    return differs(answer(load.remote(f"{SHARED}/missing", None if CONTROL else -1)), "load")


run(main)
