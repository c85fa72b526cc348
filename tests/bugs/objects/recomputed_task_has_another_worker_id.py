# Bug S1201: fixed.
"""B4, D16, S1201. Deterministic results are tagged with `get_worker_id()`. They are read, their machine dies, and they
raise for good. Right: they read as before, as those tagged with `get_task_id()` now do. The control uses the task's
ID."""

from tools.spot_machines import *


@ray.remote(deterministic=True)
def render(i):
    context = ray.get_runtime_context()
    return context.get_task_id() if CONTROL else context.get_worker_id(), np.full(50_000, float(i))


@ray.remote(num_cpus=0, resources={"m3": 1})
def film():
    return [(ref := render.remote(i), ray.get(ref)[0]) for i in range(4)]


def main():
    machines = [Machine(number) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    frames = get(film.remote())
    power_off(machines[2])
    return differs([attempt(lambda: get(ref)[0] == tag, 20) for ref, tag in frames], [True] * 4)


run(main)
