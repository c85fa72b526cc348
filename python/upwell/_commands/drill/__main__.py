"""The command. Its arguments are the flags that size a node, `--`, and what would follow `python`."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import upwell
from upwell import _launch
from upwell._commands.drill import report
from upwell._core.process import attached
from upwell._native import Failure
from upwell._worker.drill import VARIABLE
from upwell._worker.drill.logbook import Logbook

_NODES = 3
_POLL_S = 0.02


class Cluster:
    def __init__(self, folder: Path, size: list[str]) -> None:
        self._folder = folder
        self._flags = ["--nodes", str(_NODES), *size]
        self._status: Any = None

    @property
    def address(self) -> str:
        return str(self._status["address"])

    def up(self) -> None:
        self._status = json.loads(self._command("up", "--json", *self._flags))

    def kill_and_restart(self, node: str) -> None:
        pid = next(each["pid"] for each in self._status["nodes"] if each["id"] == node)
        os.kill(pid, signal.SIGKILL)
        self.up()

    def down(self) -> None:
        if (self._folder / "cluster" / "cluster.json").exists():  # Its first start may have been interrupted.
            self._command("down")

    def _command(self, verb: str, *flags: str) -> str:
        command = _launch.command("upwell", verb, "--dir", str(self._folder / "cluster"), *flags)
        environment = os.environ | {VARIABLE: str(self._folder)}
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, env=environment).stdout


def _run(script: list[str], cluster: Cluster, logbook: Logbook) -> int:
    command = _launch.command("upwell._as_ray", *script)
    program = subprocess.Popen(command, env=os.environ | {"UPWELL_ADDRESS": cluster.address})
    try:
        while program.poll() is None:
            # One at a time, since the others must be a majority.
            for node in logbook.nodes_to_kill():
                logbook.note_killed(node)
                cluster.kill_and_restart(node)
            time.sleep(_POLL_S)
        return program.returncode
    finally:
        program.kill()


def _warnings(cluster: Cluster, drivers: set[str]) -> dict[str, str]:
    with upwell.init(cluster.address):
        lists = [attached().session.list_warnings(driver) for driver in drivers]
    warnings = (warning for each in lists if not isinstance(each, Failure) for warning in each)
    return {key: text for key, text in warnings if not key.startswith("waiting:")}


def main(arguments: list[str]) -> int:
    size, script = arguments[: arguments.index("--")], arguments[arguments.index("--") + 1 :]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.pop("UPWELL_KEY_FILE", None)  # That is another cluster's.
    with tempfile.TemporaryDirectory(prefix="upwell-drill-") as folder, contextlib.ExitStack() as clearing:
        cluster, logbook = Cluster(Path(folder), size), Logbook(Path(folder))
        clearing.callback(cluster.down)
        cluster.up()
        status = _run(script, cluster, logbook)
        entries = logbook.entries()
        verdicts = report.judge(entries, _warnings(cluster, {entry.driver for entry in entries}), status != 0)
    print(report.text(verdicts), file=sys.stderr)
    if os.environ.get("UPWELL_RUN_AHEAD") == "1":
        print("upwell: drill: the program was told to run ahead of the log.", file=sys.stderr)
    return status or int(any(verdict.is_failure for verdict in verdicts))


if __name__ == "__main__":
    try:
        sys.exit(main(sys.argv[1:]))
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    except subprocess.CalledProcessError:
        sys.exit("upwell: the drill's cluster did not start.")
