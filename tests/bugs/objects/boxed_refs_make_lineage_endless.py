# Bug M1204: fixed.
"""B9, B12. A loop of 200 deterministic steps keeps its state in a small value, `put({"weights": ref})`. Its machine
dies after the last step. Reading the last weights runs the whole loop again from the first step. Right: lineage is cut
at 250 ms of work, so a few steps run again. The control passes the dict without `put`."""

from tools.spot_machines import *

RUNS = f"{DIR}/runs"


@ray.remote(deterministic=True)
def update(state):
    with open(RUNS, "a") as runs:
        runs.write("x")
    sum(k * k for k in range(700_000))  # About 40 ms.
    return ray.get(state["weights"]) + 1


@ray.remote(num_cpus=0, resources={"m3": 1})
def train(steps):
    weights = ray.put(np.zeros(10_000))
    for _ in range(steps):
        weights = update.remote({"weights": weights} if CONTROL else ray.put({"weights": weights}))
        ray.wait([weights], fetch_local=False)
    return [weights]


def main():
    machines = [Machine(number) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    began = time.monotonic()
    [weights] = get(train.remote(200), 90)
    training_s = time.monotonic() - began
    power_off(machines[2])
    began = time.monotonic()
    last = attempt(lambda: get(weights, None)[0], 60)
    recovery_s, reruns = time.monotonic() - began, os.path.getsize(RUNS) - 200
    print(f"after the death the last weights are {last}, expected 200. {reruns} steps took {recovery_s:.1f} s again")
    return last != 200 or reruns > 25 or recovery_s > max(5, training_s / 2)


run(main)
