# Bug F11: fixed.
"""An actor with no snapshots has a command write the time to its machine's own disk, and the machine dies. The replay
ran the command again, which wrote another time, and nothing was said. Right: the first time."""

from tools.own_disks import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
class Stamper:
    def stamp(self):
        subprocess.run(f"date +%N > {OWN}/stamp", shell=True, check=True)

    def read(self):
        return (OWN / "stamp").read_text()


def main():
    start_machines()
    stamper = on(4, Stamper).remote()
    get(stamper.stamp.remote())
    stamp = get(stamper.read.remote())
    kill_machine(4)
    return differs(outcome(stamper.read.remote(), 90), stamp)


run(main)
