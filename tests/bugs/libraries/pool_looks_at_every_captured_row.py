# Bug G333: fixed.
"""A pool with an initialiser ran Python code for each object in a closure, at each chunk, and was five times slower."""

from tools.placement import *

from upwell.util.multiprocessing import Pool


def calls_so_far():
    return sys.calls[0]


def count_calls():
    def note(frame, event, _argument):
        sys.calls[0] += event == "call" and frame.f_code.co_filename.endswith("scopes.py")

    sys.calls = [0]
    sys.setprofile(note)


def main():
    ray.init(num_cpus=1)
    rows = [{"a": [i]} for i in range(10_000)]
    with Pool(1, count_calls) as pool:
        assert pool.map(lambda i: rows[i]["a"][0], range(4), chunksize=1) == list(range(4))
        calls = pool.apply(calls_so_far)
    print(calls, "calls")
    return differs(0 < calls < len(rows), True)


run(main)
