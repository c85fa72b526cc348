# Bug G332: fixed.
"""With no fault, a worker kept 256 copies of what a remote function had captured, if a task defined that function."""

from tools.placement import *


@ray.remote(num_cpus=0)
def request(i):
    table = list(range(100_000))  # 4 MB

    @ray.remote
    def look_up(i):
        return table[i], psutil.Process().memory_info().rss >> 20

    return ray.get(look_up.remote(i))[1]


def main():
    start(1, 2)
    sizes = [get(request.remote(i)) for i in range(3 if CONTROL else 300)]
    print(f"the worker had {sizes[0]} MB, and then {max(sizes)} MB")
    return differs(max(sizes) < 200, True)


run(main)
