"""Runs an asynchronous training job, checks every answer by a serial replay, and reports how well the engine did."""

import argparse
import functools
import json
import os
import pickle
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from . import clusters
from .driver import SECTION_NODES, Driver
from .engines import Engine
from .figures import figures
from .report import Progress, render
from .start import start_time

Cluster = clusters.UpwellCluster | clusters.RayCluster
CORES = len(os.sched_getaffinity(0))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.training", description=__doc__)
    add = parser.add_argument_group("the cluster").add_argument
    add("--engine", choices=["upwell", "ray"], default="upwell")
    add("--nodes", type=int, default=4, help="how many to start on this machine (default: 4)")
    add("--cpus", type=int, help="for each node (default: an even share of this machine's)")
    add("--durability", choices=["disk", "memory"], default="disk")
    add("--dir", default=clusters.ON_DISK, help="for the nodes' data; /dev/shm shows what the disk costs")
    add("--address", help="use this running cluster instead; every machine needs this package at the same path")

    add = parser.add_argument_group("the job").add_argument
    add("--share", type=float, default=0.75, help="simulators for each core (default: 0.75)")
    add("--simulators", type=int, help="their number, in place of --share")
    add("--seed", type=int, default=random.randrange(10**6))
    add("--seconds", type=float, default=30, help="how long to measure, after warming up (default: 30)")
    add("--start-at", type=start_time, metavar="UNIX_TIME", help="begin measuring then, and not once all are warm")
    add("--section-nodes", type=int, default=SECTION_NODES, help="the most nodes in a section (default: %(default)s)")
    add(
        "--deterministic",
        "--declared",
        dest="declared",
        action="store_true",
        help="pass deterministic=True wherever it is true",
    )
    add("--mujoco", action="store_true", help="another job: real MuJoCo, which cannot be pickled, for the busy loops")
    add("--run-ahead", action="store_true", help="let the whole job run ahead of the log, which weakens the promises")

    add = parser.add_argument_group("a fault, half way unless it is said").add_mutually_exclusive_group().add_argument
    add("--kill", nargs="?", const="any", metavar="NODE", help="any, leader, driver, other (than those two), or an ID")
    add("--fault", metavar="COMMAND", help="run this shell command, say to cut a real machine's power")
    add("--faults-at", nargs="+", type=float, default=[], metavar="SECONDS", help="they come from outside, then")

    add = parser.add_argument_group("output").add_argument
    add("--json", action="store_true", help="print the report as one line of JSON")
    add("--dashboard", action="store_true", help="open the dashboard of the cluster that this program starts")
    add("--record", type=Path, metavar="FILE", help="pickle the first section's schedule and answers to this file")

    args = parser.parse_args()
    if min(args.nodes, args.seconds, args.share, args.section_nodes) <= 0 or any(
        n is not None and n < 1 for n in (args.cpus, args.simulators)
    ):
        parser.error("--nodes, --cpus, --simulators, --share, --seconds and --section-nodes must be positive")
    if args.address and args.kill:
        parser.error("--kill needs a cluster that this program started; with --address, use --fault")
    if args.dashboard and (args.address or args.engine == "ray"):
        parser.error("--dashboard needs an Upwell cluster that this program started")
    if args.run_ahead and args.engine == "ray":
        parser.error("--run-ahead is Upwell's: Ray has no log to wait for")
    if args.kill and args.nodes < 3:
        parser.error("--kill needs at least 3 nodes")
    if args.engine == "ray" and args.kill == "any":
        args.kill = "other"  # Ray outlives neither its head nor its driver's node
    return args


def kill_node(cluster: Cluster, engine: Engine, which: str, seed: int, spared: set[str], progress: Progress) -> float:
    """Adds to `spared` the nodes that have nothing to do with the victim."""
    nodes, attached = cluster.nodes(), engine.api.get_runtime_context().get_node_id()
    candidates = {
        "any": nodes,
        "leader": [node for node in nodes if node.leader],
        "driver": [node for node in nodes if node.id == attached],
        "other": [node for node in nodes if not node.leader and node.id != attached],
    }.get(which, [node for node in nodes if node.id == which])
    if not candidates:
        raise SystemExit(f"--kill {which} fits none of the nodes {', '.join(node.id for node in nodes)}")
    victim = random.Random(seed).choice(candidates)
    spared.update(cluster.spared_by(victim))
    clusters.kill(victim)
    killed_s = time.time()
    roles = [", the leader"] * victim.leader + [", the driver's node"] * (victim.id == attached)
    progress.say(f"killed node {victim.id}{''.join(roles)}, with its workers")
    return killed_s


def run_command(command: str, progress: Progress) -> float:
    progress.say(f"running {command}")
    began_s = time.time()
    subprocess.run(command, shell=True, check=True, stdout=sys.stderr)
    return began_s


def start_cluster(args: argparse.Namespace, progress: Progress) -> Cluster:
    cpus = args.cpus or max(1, CORES // args.nodes)
    progress.say(f"starting {args.nodes} nodes of {args.engine}, with {cpus} CPUs each")
    if args.engine == "ray":
        return clusters.RayCluster(args.nodes, cpus)
    return clusters.UpwellCluster(args.nodes, cpus, args.durability, parent=args.dir)


def run_job(args: argparse.Namespace, cluster: Cluster | None, progress: Progress) -> dict:
    engine, rate = Engine(args.engine, args.declared), 0.0
    if args.mujoco:
        from . import physics  # Nothing else needs MuJoCo.

        rate = physics.calibrate()
    engine.connect(args.run_ahead, address=cluster.address if cluster else args.address)
    nodes = engine.working_nodes()
    cpus = round(sum(nodes.values()))
    cores = min(cpus, CORES) if cluster else cpus  # a small machine's nodes share its cores
    simulators = args.simulators or max(1, round(args.share * cores))

    fault, spared = None, set[str]()
    if cluster and args.kill:
        fault = functools.partial(kill_node, cluster, engine, args.kill, args.seed, spared, progress)
    elif args.fault:
        fault = functools.partial(run_command, args.fault, progress)

    progress.say(f"training with {simulators} simulators for {args.seconds:g} s, seed {args.seed}")
    driver = Driver(engine, args.declared, args.seed, simulators, progress, args.section_nodes, physics_per_ms=rate)
    window = driver.run(args.seconds, fault, args.start_at and args.start_at(), faults_at_s=args.faults_at)
    if args.record:
        args.record.write_bytes(pickle.dumps(driver.records[0]))
    progress.say("replaying the schedule")
    tallies = driver.judge(window, spared)
    engine.api.shutdown()
    return {
        **{name: getattr(args, name) for name in ("engine", "seed", "seconds", "declared", "run_ahead", "mujoco")},
        "durability": args.durability if cluster and args.engine == "upwell" else None,
        **{"nodes": len(nodes), "cores": cores, "simulators": simulators, "updates": len(driver.records[0].updates)},
        **figures(tallies, window, cores),
    }


def main() -> int:
    args = parse_arguments()
    if args.engine == "ray" and not args.address:
        clusters.isolate()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is ended then too
    progress = Progress()
    cluster = None if args.address else start_cluster(args, progress)
    right = False
    try:
        if args.dashboard:
            cluster.open_dashboard()
        result = run_job(args, cluster, progress)
        right = result["right"]
    finally:
        if cluster:
            cluster.close(keep_logs=not right)
    print(json.dumps(result) if args.json else render(result))
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main())
