# Bug R1403: fixed.
"""Tasks step their module's MuJoCo simulation, and tell an actor its time. That state is behind a pointer, so no
snapshot was taken, and a replay told the actor another time."""

from tools.shared_folder import *

SIM = """import mujoco
MODEL = mujoco.MjModel.from_xml_string('<mujoco/>')
DATA = mujoco.MjData(MODEL)
def step():
    mujoco.mj_step(MODEL, DATA)
    return round(DATA.time * 500)
"""


@ray.remote(num_cpus=2)
def episode(ledger, seconds):
    import sim

    number = sim.step()
    ray.get(ledger.add.remote(number))
    time.sleep(seconds)
    return number


def main():
    here, doomed, _ = cluster(sim=SIM)
    ledger = on(here, Ledger).remote()
    numbers = [get(on(doomed, episode).remote(ledger, 0)) for _ in range(5)]
    done = on(doomed, episode).remote(ledger, 2)
    until(lambda: len(get(ledger.read.remote())) == 6)
    kill(doomed)
    numbers.append(answer(done))
    return differs(get(ledger.read.remote()), numbers)


run(main)
