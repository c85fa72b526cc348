# Bug N1: fixed.
# It runs alone.
# It starts 240 nodes on six cores, takes two minutes and 7 GB, and needs 30 GB more to spare.
"""Fifty nodes freeze for 20 s while the leader's machine is busy. Its callers give up each handshake before its turn
and dial again for ever, so nobody can rejoin. Right: no simulator stands still for 30 s, every answer is right, and
50 s after the thaw no node is down."""

from tools.crowd import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

WORKING = [1, *range(30, 240, 27)]
FROZEN_S, STALL_S, REJOIN_S = 20, 30, 50


@ray.remote(num_cpus=0)
class Simulator:
    def __init__(self):
        self.steps = 0

    def step(self):
        self.steps += 1
        return self.steps


def keep_stepping(simulator, answers):
    while True:
        try:
            answers.append((ray.get(simulator.step.remote()), time.monotonic()))
        except Exception as error:
            return answers.append((error, time.monotonic()))
        time.sleep(2)


def main():
    crowd = Crowd(240, WORKING)
    crowd.wait_until_whole()
    ray.init(address=crowd.address)
    homes = [f"{number:08x}" for number in WORKING[1:]]
    simulators = [
        Simulator.options(scheduling_strategy=NodeAffinitySchedulingStrategy(home, True)).remote() for home in homes
    ]
    victims, records = crowd.victims(50, homes[::2]), [[] for _ in simulators]
    for pair in zip(simulators, records):
        threading.Thread(target=keep_stepping, args=pair, daemon=True).start()
    time.sleep(14)  # The connections by which the nodes joined are closed by now.
    starve(crowd.nodes["00000001"], rivals=3)
    time.sleep(3)

    for node in victims if not CONTROL else ():
        crowd.nodes[node].suspend()
    time.sleep(FROZEN_S)
    buried = crowd.down()
    for node in victims:
        crowd.nodes[node].resume()
    end = time.monotonic() + REJOIN_S
    while (down := crowd.down()) and time.monotonic() < end:
        time.sleep(3)

    waited, stall, wrong = REJOIN_S - (end - time.monotonic()), 0, 0
    for answers in map(list, records):
        stall = max(stall, *np.diff([at for _, at in answers] + [time.monotonic()]))
        wrong += [value for value, _ in answers] != list(range(1, len(answers) + 1))
    print(
        f"{len(buried & victims)} of {len(victims)} were known dead after {FROZEN_S} s; {waiting_connections()} "
        f"connections now wait"
    )
    print(
        f"{len(down)} nodes down {waited:.0f} s after the thaw, {len(down - victims)} never frozen (expected "
        f"0); stall {stall:.0f} s; {wrong} wrong"
    )
    return bool(down) or stall > STALL_S or wrong


run(main)
