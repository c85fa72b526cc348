"""Real simulators and an endless trainer on a cluster: how long a death stalls them, and whether they go on exactly.

    python -m benchmarks.simulators --seconds 60 --kill-at 40               # on this machine
    python -m benchmarks.simulators --address A --home NODE --seconds 1800  # bring about the deaths yourself

MuJoCo, with an `MjSpec`, and PyBullet are stepped by calls. PyTorch stays in one method. None has a line for Upwell's
sake. Each has a twin in a plain process on this machine, and a digest of all its steps is compared with the twin's.
"""

import argparse
import hashlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import threading
import time

import upwell
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from .images import ROOT, SUBJECTS
from .training import clusters

STEPS_PER_ROUND = {"mujoco": 100, "pybullet": 100, "torch": 10}
NOTABLE_STALL_S = 1.0


class Subject:
    def __init__(self, name: str):
        self.name, self.steps, self.digest, self.rounds = name, SUBJECTS[name](), hashlib.sha256(), 0

    def advance(self) -> tuple[int, str]:
        for step in itertools.islice(self.steps, STEPS_PER_ROUND[self.name]):
            self.digest.update(step)
        self.rounds += 1
        return self.rounds, self.digest.hexdigest()[:16]

    def train(self, monitor) -> None:
        while not upwell.get(monitor.note.remote(self.name, *self.advance())):
            pass


class Monitor:
    def __init__(self):
        self.latest, self.stalls, self.is_over = {}, {name: [] for name in STEPS_PER_ROUND}, False

    def note(self, name: str, rounds: int, digest: str) -> bool:
        now_s, (earlier, _, then_s) = time.time(), self.latest.get(name, (0, "", None))
        assert rounds == earlier + 1, f"{name} went from round {earlier} to {rounds}"
        if then_s and now_s - then_s > NOTABLE_STALL_S:
            self.stalls[name].append({"at": round(then_s, 2), "for_s": round(now_s - then_s, 2)})
        self.latest[name] = rounds, digest, now_s
        return self.is_over

    def end(self) -> None:
        self.is_over = True

    def report(self):
        return self.latest, self.stalls


def step_by_calls(name: str, subject, monitor) -> None:
    while not upwell.get(monitor.note.remote(name, *upwell.get(subject.advance.remote()))):
        pass


def be_twin(name: str) -> None:
    subject = Subject(name)
    while True:
        print("round", *subject.advance(), flush=True)


def await_twin(output, rounds: int) -> str:
    text = ""
    while (start := text.find(f"round {rounds} ")) < 0 or "\n" not in text[start:]:
        text += os.pread(output.fileno(), 1 << 26, len(text)).decode("ascii", "replace")
        time.sleep(0.1)
    return text[start:].split()[2]


def near(node: str, cls: type, cpus: int):
    return upwell.remote(num_cpus=cpus, scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True))(cls)


def run(args: argparse.Namespace, cluster: clusters.UpwellCluster | None) -> list[dict]:
    upwell.init(cluster.address if cluster else args.address)
    here = upwell.get_runtime_context().get_node_id()
    home = args.home or next(node["NodeID"] for node in upwell.nodes() if node["NodeID"] != here)
    monitor = near(args.monitor_on or here, Monitor, 0).remote()
    subjects = {name: near(home, Subject, 1).remote(name) for name in args.subjects}
    loops = [subject.train.remote(monitor) for name, subject in subjects.items() if name == "torch"]
    steppers = [
        threading.Thread(target=step_by_calls, args=(name, subject, monitor), daemon=True)
        for name, subject in subjects.items()
        if name != "torch"
    ]
    for stepper in steppers:
        stepper.start()
    began_s = time.time()
    if cluster and args.kill_at:
        time.sleep(args.kill_at)
        print(cluster_listing(cluster), file=sys.stderr)
        clusters.kill(next(node for node in cluster.nodes() if node.id == home))
    while (left_s := began_s + args.seconds - time.time()) > 0:
        time.sleep(min(left_s, 30))
        print(round(time.time() - began_s), upwell.get(monitor.report.remote()), file=sys.stderr, flush=True)
    monitor.end.remote()
    upwell.get(loops)
    for stepper in steppers:
        stepper.join()
    latest, stalls = upwell.get(monitor.report.remote())
    upwell.shutdown()
    return [{"subject": name, "rounds": it[0], "digest": it[1], "stalls": stalls[name]} for name, it in latest.items()]


def cluster_listing(cluster: clusters.UpwellCluster) -> str:
    command = [sys.executable, "-m", "upwell", "list", "actors", "--address", cluster.address]
    return subprocess.check_output(command, text=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("subjects", nargs="*", default=list(STEPS_PER_ROUND))
    add("--address", help="use this running cluster; every machine needs this package at the same path")
    add("--home", metavar="NODE", help="where the subjects begin (default: not the driver's node)")
    add("--monitor-on", metavar="NODE", help="one that will not die (default: the driver's)")
    add("--seconds", type=float, default=60)
    add("--kill-at", type=float, metavar="SECONDS", help="kill their node then, if this program started it")
    add("--twin", help=argparse.SUPPRESS)
    args = parser.parse_args()
    os.environ.setdefault("OMP_NUM_THREADS", "1")  # As in a worker.
    if args.twin:
        be_twin(args.twin)

    outputs = {name: tempfile.TemporaryFile() for name in args.subjects}  # noqa: SIM115
    command = [sys.executable, "-m", "benchmarks.simulators", "--twin"]
    twins = [subprocess.Popen([*command, name], stdout=output, cwd=ROOT) for name, output in outputs.items()]
    cluster = None if args.address else clusters.UpwellCluster(4, len(args.subjects), "disk")
    try:
        reports = run(args, cluster)
        for report in reports:
            report["same_as_twin"] = report["digest"] == await_twin(outputs[report["subject"]], report["rounds"])
            print(json.dumps(report), flush=True)
    finally:
        for twin in twins:
            twin.kill()
        if cluster:
            cluster.close(keep_logs=False)
    return 0 if len(reports) == len(twins) and all(report["same_as_twin"] for report in reports) else 1


if __name__ == "__main__":
    sys.exit(main())
