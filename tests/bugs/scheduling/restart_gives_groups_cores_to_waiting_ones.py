# Bug M1806: fixed.
"""As `restart_gives_actors_cores_to_waiting_ones`, where each actor has a placement group of its own."""

import runpy
import sys

sys.argv.append("--own-groups")
runpy.run_module("restart_gives_actors_cores_to_waiting_ones", run_name="__main__", alter_sys=True)
