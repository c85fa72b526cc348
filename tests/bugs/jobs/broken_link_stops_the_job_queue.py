# Bug O7083: fixed.
"""HANG. One ordinary fault: one link between two living nodes of four is broken. The cluster bypasses it, all nodes
stay ready, and a job with no claim runs. But a job with `--cpus 1` stays queued on an idle cluster of 8 CPUs for as
long as the link is broken, and `explain` says "for a moment longer". It starts within seconds once the link is
healed. With `--control` no link is broken, and it starts at once. By the same code a parked job does not go on, and
jobs that hold each other up are not parted (not tried).
"""

import sys
from pathlib import Path

from tools.routed_hosts import *


def main():
    hosts = form(4)
    script = Path(DIR, "job.py")
    script.write_text("import upwell as ray\nprint(ray.get(ray.remote(lambda: 7).remote()))\n")

    def has_ended(name):
        return any(
            (row["name"], row["state"]) == (name, "ended")
            for row in json.loads(command(hosts, "list", "jobs", "--json"))
        )

    with contextlib.nullcontext() if CONTROL else cut(hosts[:1], hosts[3:]):
        time.sleep(10)
        for name, claim in ("plain", []), ("claimed", ["--cpus", "1"]):
            subprocess.run(
                [UPWELL, "submit", "--address", hosts[0].endpoint, "--name", name, *claim, script], check=True
            )
        began = time.time()
        assert wait_until(lambda: has_ended("plain"), 40)
        is_right = wait_until(lambda: has_ended("claimed"), 60)
        print("nodes:", [node["state"] for node in status(hosts)["nodes"]], "\n" + command(hosts, "explain", "claimed"))
        print(f"after {time.time() - began:.0f} s the job with a claim has ended: {is_right}")
    began = time.time()
    assert wait_until(lambda: has_ended("claimed"), 60)
    print(f"it had ended {time.time() - began:.0f} s after the link was healed")
    return not is_right


run(main)
