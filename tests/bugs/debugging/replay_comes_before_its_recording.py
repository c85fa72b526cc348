# Bug O1601: fixed.
"""A task fails while its node's disk is slow. `upwell replay` said that no node had its recording, which was still
being written. It should wait for that, and fail as the task did."""

import fcntl
import threading

from harness import *

STALL_S = 6


@ray.remote
def fail():
    raise ValueError("as ever")


def main():
    start(1, 1, "--copies", 1)
    (node,) = json.loads(cli("status", "--json"))["nodes"]
    (folder := Path(node["dir"], "failures")).mkdir(0o700)
    (draft := folder / f"draft.{node['pid']}").touch()
    if not CONTROL:  # A lease holds up whoever opens the file to write it.
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        fcntl.fcntl(leased := open(draft), fcntl.F_SETLEASE, fcntl.F_RDLCK)
    ray.wait([failed := fail.remote()])
    if not CONTROL:
        threading.Timer(STALL_S, leased.close).start()
    command = [UPWELL, "replay", failed.hex(), "--dir", DIR, "--no-debugger"]
    said = subprocess.run(command, capture_output=True, text=True, timeout=90).stderr
    return differs(said.splitlines()[-1], "ValueError: as ever")


run(main)
