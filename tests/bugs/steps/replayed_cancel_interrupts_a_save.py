# Bug C1405: fixed.
"""Two tasks each cancel a third, which takes both interrupts and then saves. The first canceller's node dies. Its
replay interrupted the save."""

from tools.shared_folder import *


@ray.remote
def serve(ledger):
    for phase in "working", "finishing the episode":
        with contextlib.suppress(KeyboardInterrupt):
            ledger.add.remote(phase)
            time.sleep(100)
    ledger.add.remote("saving")
    time.sleep(8)
    ledger.add.remote("saved")


@ray.remote
def stop(boxed):
    ray.cancel(boxed[0], recursive=False)
    ray.wait(boxed)


def main():
    here, doomed, _ = cluster()
    ledger = on(here, Ledger).remote()
    serving, stops = on(here, serve).remote(ledger), []
    for phase, node in ("working", doomed), ("finishing the episode", here):
        until(lambda: phase in get(ledger.read.remote()))
        time.sleep(0.3)
        stops.append(on(node, stop).remote([serving]))
    until(lambda: "saving" in get(ledger.read.remote()))
    kill(doomed)
    answer(stops)
    time.sleep(1)
    return differs(get(ledger.read.remote())[2:], ["saving", "saved"])


run(main)
