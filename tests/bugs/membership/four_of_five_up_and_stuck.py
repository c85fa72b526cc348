# Bug A3: fixed.
"""Three of five nodes crash together. Two are restarted at once with their own disks, and the third machine stays
down. Four nodes are up, with every record, and nothing is done until the fifth returns. Right: the cluster carries
on without it."""

import threading

from tools.crashes import *


def main():
    start(5, 1)
    tally = Tally.remote()
    get(tally.add.remote("a day's work"))
    status = sorted(json.loads(cli("status", "--json"))["nodes"], key=lambda node: node["id"])
    crashed = [psutil.Process(node["pid"]) for node in status[2:]]
    commands = [(node.cmdline(), node.environ()) for node in crashed]
    for node in crashed:
        node.kill()
    psutil.wait_procs(crashed, timeout=2)
    for command, variables in commands if CONTROL else commands[:2]:
        subprocess.Popen(command, env=variables, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    got = []
    threading.Thread(target=lambda: got.append(outcome(tally.all.remote())), daemon=True).start()
    wait_for(lambda: got, 30)
    print(f'got {got[0] if got else "no answer in 30 s"!r}, expected ["a day\'s work"]')
    return got != [["a day's work"]]


run(main)
