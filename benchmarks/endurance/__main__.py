"""Measures, on real nodes on this machine, what a run of days depends on. Exits with 1 if an answer is wrong."""

import argparse
import inspect
import json
import signal
import sys
from pathlib import Path

from . import actors, hour, limits, soak

MEASUREMENTS = {
    "ages": actors.measure_ages,
    "crowd": actors.measure_crowd,
    "history": actors.measure_history,
    "checkpoints": actors.measure_checkpoints,
    "queue": limits.measure_queue,
    "producer": limits.measure_producer,
    "spill": limits.measure_spill,
    "hour": hour.measure,
    "soak": soak.measure,
}


def parse_arguments() -> dict:
    """A measurement's parameters are its flags."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.endurance", description=__doc__)
    commands = parser.add_subparsers(dest="what", required=True)
    for name, measure in MEASUREMENTS.items():
        command = commands.add_parser(name, help=measure.__doc__, description=measure.__doc__)
        command.add_argument("--json", action="store_true", help="print the report as one line of JSON")
        command.add_argument("--out", type=Path, metavar="FOLDER", help="also save it there, with a plot if it has one")
        for parameter in inspect.signature(measure).parameters.values():
            kind = {"action": "store_true"} if parameter.annotation is bool else {"type": parameter.annotation}
            flag = "--" + parameter.name.replace("_", "-")
            command.add_argument(flag, default=parameter.default, help="default: %(default)s", **kind)
    return vars(parser.parse_args())


def render(result: dict) -> str:
    lines = []
    for name, value in result.items():
        if isinstance(value, list) and value and isinstance(value[0], dict):
            rows = [list(value[0]), *(point.values() for point in value)]
            widths = [max(len(column), 8) for column in value[0]]
            lines += [
                "  ".join(str(cell).rjust(width) for cell, width in zip(row, widths, strict=True)) for row in rows
            ]
        else:
            lines.append(f"{name}: {value}")
    return "\n".join(lines)


def save(what: str, result: dict, folder: Path) -> None:
    from . import plots  # only this needs matplotlib

    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{what}.json").write_text(json.dumps(result) + "\n")
    plots.draw(what, result, folder / f"{what}.svg")


def main() -> int:
    arguments = parse_arguments()
    what, as_json, out = arguments.pop("what"), arguments.pop("json"), arguments.pop("out")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is ended then too
    result = MEASUREMENTS[what](**arguments)
    print(json.dumps(result) if as_json else render(result))
    if out:
        save(what, result, out)
    return 0 if result["right"] else 1


if __name__ == "__main__":
    sys.exit(main())
