"""Runs workloads of many shapes on one engine, and checks every answer."""

import argparse
import json
import os

from benchmarks.training import clusters
from benchmarks.training.engines import Engine, describe_mode

from .shapes import SHAPES, Bench


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.shapes", description=__doc__)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", help=f"default: all of {', '.join(SHAPES)}")
    parser.add_argument("--engine", choices=["upwell", "ray"], default="upwell")
    parser.add_argument("--nodes", type=int, default=0, help="0: embedded, by init() alone")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="of all nodes together")
    parser.add_argument("--durability", choices=["disk", "memory"], default="disk")
    parser.add_argument("--address", help="use this running cluster; every machine needs this package at the same path")
    parser.add_argument(
        "--deterministic",
        "--declared",
        dest="declared",
        action="store_true",
        help="tell Upwell which functions are deterministic",
    )
    parser.add_argument("--run-ahead", action="store_true", help="let Upwell run ahead of the log")
    parser.add_argument("--seconds", type=float, default=2, help="for each shape, after a warm-up")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    if unknown := set(options.shapes) - set(SHAPES):
        parser.error(f"no such shape: {', '.join(sorted(unknown))}")
    return options


def start_cluster(options: argparse.Namespace) -> clusters.UpwellCluster | clusters.RayCluster | None:
    if options.address or not options.nodes:
        return None
    size = options.nodes, max(1, options.cores // options.nodes)
    return clusters.RayCluster(*size) if options.engine == "ray" else clusters.UpwellCluster(*size, options.durability)


def main() -> None:
    options = parse()
    if options.engine == "ray" and not options.address:
        clusters.isolate()
    engine, cluster, figures = Engine(options.engine, options.declared), start_cluster(options), {}
    try:
        address = cluster.address if cluster else options.address
        engine.connect(options.run_ahead, **{"address": address} if address else {"num_cpus": options.cores})
        nodes = engine.working_nodes()
        cores = round(sum(nodes.values())) if options.address else options.cores
        bench = Bench(engine, options.declared, cores, options.seconds)
        if not options.json:
            print(f"{options.engine}: {describe_mode(options.declared, options.run_ahead)}")
        for name in options.shapes or SHAPES:
            figures[name] = SHAPES[name](bench)
            if not options.json:
                print(f"{name:18}", *(f"{key} {value:,}" for key, value in figures[name].items()), sep="  ", flush=True)
    finally:
        engine.api.shutdown()
        if cluster:
            cluster.close(keep_logs=False)
    if options.json:
        setup = {name: getattr(options, name) for name in ("engine", "declared", "run_ahead")}
        print(json.dumps({**setup, "nodes": len(nodes), **figures}))


if __name__ == "__main__":
    main()
