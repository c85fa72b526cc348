# Bug S1200: fixed.
"""B4, D16. Deterministic results are lost with their machine. Their first three re-runs crash, with `max_retries=0`, or
raise MemoryError. That became the results' fate. Right: they are run again until they succeed."""

from tools.spot_machines import *

Path(TRIES := f"{DIR}/tries").mkdir()


@ray.remote(deterministic=True, max_retries=0)
def render(i):
    with open(f"{TRIES}/{i}", "a") as tries:
        earlier = tries.tell()
        tries.write("x")
    if 1 <= earlier <= 3 and not CONTROL:
        if i % 2:
            os._exit(1)
        raise MemoryError
    return np.full(50_000, float(i))


@ray.remote(num_cpus=0, resources={"m3": 1})
def film():
    frames = []
    for i in range(8):
        frames.append(render.remote(i))
        assert ray.get(frames[i])[0] == i
    return frames


def main():
    machines = [Machine(number) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    frames = get(film.remote())
    power_off(machines[2])
    outcomes = [attempt(lambda: bool(get(ref)[0] == i), 30) for i, ref in enumerate(frames)]
    print(outcomes, "after runs:", [path.stat().st_size for path in Path(TRIES).iterdir()])
    return outcomes.count(True) != 8


run(main)
