# Bug O1211: open.
# Symptom: "got shut out,"
"""One node of two, with `--copies 1`, hands everything over at SIGTERM, but exits with its vote. No other can then
join until the operator runs `upwell forget`. A new node should join by itself."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(2, "--copies", 1)
    leaver = nodes.processes.pop(2)
    leaver.terminate()
    leaver.wait(90)
    if CONTROL:
        nodes.upwell("forget", "00000002")
    nodes.start(3)
    has_joined = until(lambda: ("00000003", "ready") in [(it["id"], it["state"]) for it in nodes.status()["nodes"]], 15)
    return differs("joined" if has_joined else "shut out", "joined")


run(main)
