# Bug S4552: open.
# Symptom: "three nodes are left, with 203 shards"
# It takes a minute or so.
"""Spot machines come and go, ten at a time, each with a new ID, as under `upwell slurm --join`. Every one leaves its
empty shard for good, even after `upwell forget --all`, so each join costs more than the last. Right: the cost
follows the living nodes. The control brings the same IDs back.
"""

from pathlib import Path

from harness import *


def status():
    return json.loads(cli("status", "--json"))


def main():
    address = up(3, 1)
    key, sent = next(Path(DIR).rglob("*.key")), []
    for turn in range(20):
        before, nodes = psutil.net_io_counters().bytes_sent, []
        for number in range(turn * 10, turn * 10 + 10):
            name = 100 + (number % 10 if CONTROL else number)
            flags = dict(
                join=address,
                dir=f"{DIR}/spot/{name}",
                listen=f"127.0.0.1:{9000 + name}",
                machine=f"spot-{name}",
                id=f"{name:08x}",
            )
            command = [
                UPWELL,
                "node",
                "--spot",
                "--storage-only",
                f"--key-file={key}",
                *(f"--{flag}={value}" for flag, value in flags.items()),
            ]
            nodes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        assert until(lambda: sum(node["state"] == "ready" for node in status()["nodes"]) == 13, 60)
        for node in nodes:
            node.kill()
            node.wait()
        assert until(lambda: sum(node["alive"] for node in status()["nodes"]) == 3, 60)
        if not CONTROL:
            cli("forget", "--all")
            shutil.rmtree(f"{DIR}/spot")
        sent.append((psutil.net_io_counters().bytes_sent - before) >> 10)
    first, last, shards = sorted(sent[:5])[2], sorted(sent[-5:])[2], len(status()["shards"])
    print(f"three nodes are left, with {shards} shards. Ten joins took {first} kB at first, and {last} kB at the end")
    return shards > 100 and last > 1.5 * first


run(main)
