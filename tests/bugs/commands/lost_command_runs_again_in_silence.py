# Bug F11: fixed.
"""An actor with no snapshots has a command write the time to its machine's own disk, and the machine dies. The replay
ran the command again, which wrote another time, and nothing was said. Right: the driver is told."""

import contextlib
import io

from _own_disks import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
class Stamper:
    def stamp(self):
        subprocess.run(f"date +%N > {OWN}/stamp", shell=True, check=True)

    def has_stamp(self):
        return (OWN / "stamp").exists()


def main():
    start_machines()
    with contextlib.redirect_stderr(io.StringIO()) as said:
        stamper = on(4, Stamper).remote()
        get(stamper.stamp.remote())
        kill_machine(4)
        has_stamp = outcome(stamper.has_stamp.remote(), 90)
        was_told = CONTROL or until(lambda: "They run again" in said.getvalue())
    return differs((has_stamp, was_told), (True, True))


run(main)
