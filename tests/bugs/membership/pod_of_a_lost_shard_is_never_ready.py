# Bug O1125: fixed.
"""Three pods of four lose their volumes at once. As kubernetes.md says, the cluster waits, and `upwell resume` has it
go on. One shard is lost. `status` says to drain its node and replace it with an empty folder. That is done, with
`forget` too, but the pod is never ready again. It runs no work, and an unready pod stops every rolling update and
uses up the disruption budget. No command or setting cures it. (Nor for a node of `upwell up`.)"""

from tools.stateful_set import *


def main():
    pods, emptied = Pods(4), (2, 3) if CONTROL else (1, 2, 3)
    pods.delete(*emptied, grace=0)
    for n in emptied:
        pods.lose_volume(n)
        pods.start(n)
    for _ in range(3):  # see resume_succeeds_and_the_cluster_still_waits.py
        if until(lambda: "upwell resume" in pods.upwell("status")[1], 8):
            print(pods.upwell("resume"))
    pods.all_ready(10)
    print(pods.upwell("status")[1])
    for lost in [it["id"] for it in json.loads(pods.upwell("status", "--json")[1])["nodes"] if it["state"] == "lost"]:
        pods.delete(n := int(lost) - 1)
        print(pods.upwell("forget", lost))
        pods.lose_volume(n)
        pods.start(n)
    pods.all_ready(30)
    print("pods that are not ready:", unready := [n for n in range(4) if not pods.is_ready(n)])
    return unready


run(main)
