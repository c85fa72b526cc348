"""What snapshots cost a method that never pauses: `python -m benchmarks.snapshot_cost [SUBJECT...] [--seconds 120]`.

Each subject runs with snapshots and without, side by side. Processor time includes the worker's threads and forks.
"""

import argparse
import os
import time

import upwell

from .simulators import STEPS_PER_ROUND, Subject
from .training import clusters


class Timed(Subject):
    def work(self, seconds: float) -> str:
        self.advance()
        before, rounds, end_s = os.times(), self.rounds, time.monotonic() + seconds
        while time.monotonic() < end_s:
            self.advance()
        user_s, system_s, *forks_s, _ = (now - then for now, then in zip(os.times(), before, strict=True))
        total_s = user_s + system_s + sum(forks_s)
        shares = f"forks {sum(forks_s) / total_s:.1%}, kernel {system_s / total_s:.1%}"
        return f"{(self.rounds - rounds) / total_s:7.2f} rounds per processor second; {shares}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("subjects", nargs="*", default=list(STEPS_PER_ROUND))
    parser.add_argument("--seconds", type=float, default=120)
    args = parser.parse_args()
    cluster = clusters.UpwellCluster(3, len(args.subjects), "disk")
    try:
        upwell.init(cluster.address)
        actors = {
            f"{name:9} {kind:8}": upwell.remote(num_cpus=1, checkpoint=checkpoint)(Timed).remote(name)
            for name in args.subjects
            for kind, checkpoint in (("with", "auto"), ("without", "pickle"))
        }
        for label, report in {label: actor.work.remote(args.seconds) for label, actor in actors.items()}.items():
            print(label, upwell.get(report), flush=True)
    finally:
        upwell.shutdown()
        cluster.close(keep_logs=False)


if __name__ == "__main__":
    main()
