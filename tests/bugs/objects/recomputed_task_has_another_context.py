# Bug S1201: fixed.
"""B4, D16, D54. Deterministic tasks seed themselves from their own task ID, or scale their work by their assigned
cores. Both are the same in every retry. One machine of three dies. The large results that it made now raise
NondeterminismError for good. Right: they are recomputed. The control kills nothing."""

import zlib

from tools.spot_machines import *


@ray.remote(deterministic=True, scheduling_strategy="SPREAD")
def seeded_by_id():
    return np.random.default_rng(zlib.crc32(ray.get_runtime_context().get_task_id().encode())).random(50_000)


@ray.remote(deterministic=True, scheduling_strategy="SPREAD")
def scaled_by_cores():
    return np.ones(50_000 * int(ray.get_runtime_context().get_assigned_resources()["CPU"]))


def main():
    machines = [Machine(number) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    results = {"ID": [seeded_by_id.remote() for _ in range(9)], "cores": [scaled_by_cores.remote() for _ in range(9)]}
    ray.wait(sum(results.values(), []), num_returns=18, fetch_local=False)
    time.sleep(1)
    if not CONTROL:
        power_off(machines[2])
    outcomes = {name: [attempt(lambda: len(get(ref)) > 0, 30) for ref in refs] for name, refs in results.items()}
    print(set(sum(outcomes.values(), [])) - {True})
    readable = {name: each.count(True) for name, each in outcomes.items()}
    print(f"readable results: {readable}, expected 9 of each")
    return set(readable.values()) != {9}


run(main)
