"""A named job that pauses at a bug and is mended, all by the `upwell` command."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

POLL_S = 0.5
SCRIPT = """
import random, sys, upwell, work

learner = work.Learner.remote()
with open(sys.argv[1], "a") as log:
    for step in range(int(sys.argv[2])):
        lines = upwell.get([work.sample.remote(step), learner.update.remote(step)])
        print(*lines, work.tick("script", step), sep="\\n", file=log, flush=True)
"""
WORK = """
import random, upwell
from upwell.util.metrics import Counter

def tick(author, step):
    print(line := f"tick {author} {step} {random.random()}")
    Counter("ticks", tag_keys=("author",)).inc(1, {"author": author})
    return line

@upwell.remote(num_cpus=0, max_retries=-1)
def sample(step):
    return tick("task", step)

@upwell.remote(num_cpus=0, max_restarts=-1, max_task_retries=-1)
class Learner:
    def update(self, step):
        assert step != %d
        return tick("call", step)
"""


class Job:
    """A command may fail during a fault, so each is given again until its effect shows."""

    def __init__(self, address: str, name: str, folder: Path) -> None:
        self._address, self._name = address, name
        self._project, self._log = folder / "project", folder / "ticks"

    def run(self, steps: int) -> dict:
        self._project.mkdir(parents=True)
        (self._project / "train.py").write_text(SCRIPT)
        (self._project / "work.py").write_text(WORK % (steps // 2))
        flags = "--name", self._name, "--linger-s", 0, "--pause-on-error", "--working-dir", self._project
        while self._command("submit", *flags, "train.py", self._log, steps) is None and not self._row():
            time.sleep(POLL_S)
        while (row := self._row()).get("ended_s") is None:
            if row.get("state") == "paused":
                (self._project / "work.py").write_text(WORK % -1)
                self._command("resume", self._name, "--reload")
            time.sleep(POLL_S)
        appended = self._log.read_text().splitlines() if self._log.exists() else []
        # What a shard has is left out of a listing while it is between two primaries.
        while row["state"] == "ended" and not self._has_all(kept := self._kept(), len(appended)):
            time.sleep(POLL_S)
        return {"state": row["state"], "appended": appended} | (kept if row["state"] == "ended" else self._kept())

    @staticmethod
    def _has_all(kept: dict, lines: int) -> bool:
        return len(kept["printed"]) >= lines and sum(kept["counted"].values()) >= lines

    def _kept(self) -> dict:
        metrics = [row for row in self._listed("metrics") if row["job"] == self._name]
        return {
            "printed": re.findall(r"tick \w+ \d+ \S+", self._command("logs", self._name) or ""),
            "counted": {row["labels"]["author"]: row["value"] for row in metrics},
        }

    def _row(self) -> dict:
        return next((row for row in self._listed("jobs") if row.get("name") == self._name), {})

    def _listed(self, things: str) -> list[dict]:
        return json.loads(self._command("list", things, "--json", "--limit", 100_000) or "[]")

    def _command(self, verb: str, *words) -> str | None:
        """What it printed, unless it failed."""
        command = [sys.executable, "-m", "upwell", verb, "--address", self._address, *map(str, words)]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        return None if done.returncode else done.stdout
