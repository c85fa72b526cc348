"""Stands in for Ray's client of jobs, by way of the commands in docs/jobs.md."""

from __future__ import annotations

import asyncio
import contextlib
import enum
import json
import os
import re
import shlex
import subprocess
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

from upwell import _launch
from upwell._as_ray import absent, listings
from upwell._core import environments

__getattr__ = absent.names_of(__name__)

_SHELL_WORD = re.compile(r"[();<>|&]+")


class JobStatus(str, enum.Enum):
    PENDING, RUNNING, STOPPED, SUCCEEDED, FAILED = "PENDING", "RUNNING", "STOPPED", "SUCCEEDED", "FAILED"

    def __str__(self) -> str:
        return str(self.value)

    def is_terminal(self) -> bool:
        return self.value in ("STOPPED", "SUCCEEDED", "FAILED")


class JobType(str, enum.Enum):
    SUBMISSION, DRIVER = "SUBMISSION", "DRIVER"


_STATUSES = {"queued": "PENDING", "ended": "SUCCEEDED", "failed": "FAILED", "stopped": "STOPPED"}


@dataclass
class JobDetails(absent.Partial):
    submission_id: str
    job_id: str
    entrypoint: str
    status: JobStatus
    message: str
    start_time: int
    end_time: int | None
    driver_exit_code: int | None
    type: JobType = JobType.SUBMISSION


JobInfo = JobDetails


class JobSubmissionClient(absent.Partial):
    def __init__(self, address: str | None = None, create_cluster_if_needed: bool = False, **_of_http: Any) -> None:
        self._address = listings.address_of(address)
        if self._address.startswith("unix:"):
            self._address = os.environ.get("UPWELL_ADDRESS", "")
        if not self._address:
            raise ConnectionError("A script's private node takes no jobs. `upwell up` starts a cluster that does")
        self._rows()

    def get_address(self) -> str:
        return self._address

    def submit_job(
        self,
        *,
        entrypoint: str,
        job_id: str | None = None,
        runtime_env: dict[str, Any] | None = None,
        metadata: dict[str, str] | None = None,
        submission_id: str | None = None,
        entrypoint_num_cpus: float | None = None,
        entrypoint_num_gpus: float | None = None,
        **others: Any,
    ) -> str:
        environments.check("runtime_env", runtime_env or {})
        variables, words = _parse(entrypoint)
        flags = [f"--env={name}={value}" for name, value in variables.items()]
        flags.append(f"--runtime-env-json={json.dumps(environments.with_full_paths(runtime_env or {}))}")
        # A script holds no GPU, and so would not be shown the one that it had asked for.
        others["entrypoint_num_gpus"] = entrypoint_num_gpus
        if refused := [key for key, it in others.items() if it]:
            raise NotImplementedError(absent.lacking(f"{' and '.join(refused)} in submit_job"))
        name = submission_id or job_id or f"raysubmit_{os.urandom(8).hex()}"
        self._run("submit", f"--name={name}", *flags, *words)
        return name

    def list_jobs(self) -> list[JobDetails]:
        return [_details(row) for row in self._rows()]

    def get_job_info(self, job_id: str) -> JobDetails:
        for last in False, True:
            if row := next((row for row in self._rows() if job_id in (row["name"], row["driver"], row["id"])), None):
                return _details(row)
            if not last:  # It waits for the job's shard, if that is changing hands.
                with contextlib.suppress(RuntimeError):
                    self._run("explain", "--", job_id)
        raise RuntimeError(f"Job {job_id} does not exist, or the shard that lists it is down")

    def get_job_status(self, job_id: str) -> JobStatus:
        return self.get_job_info(job_id).status

    def get_job_logs(self, job_id: str) -> str:
        return self._run("logs", "--", self.get_job_info(job_id).job_id, stderr=subprocess.STDOUT)

    async def tail_job_logs(self, job_id: str) -> AsyncIterator[str]:
        command = self._command("logs", "--follow", self.get_job_info(job_id).job_id)
        follower = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        assert follower.stdout
        try:
            rest = b""
            while chunk := await follower.stdout.read(1 << 16):
                lines, newline, rest = (rest + chunk).rpartition(b"\n")
                if newline:
                    yield (lines + newline).decode(errors="replace")
        finally:
            if follower.returncode is None and not follower.stdout.at_eof():
                follower.kill()
            await follower.wait()

    def stop_job(self, job_id: str) -> bool:
        """Returns whether it had yet to end."""
        if (job := self.get_job_info(job_id)).status.is_terminal():
            return False
        try:
            self._run("stop", job.job_id)
        except RuntimeError:
            if not self.get_job_status(job_id).is_terminal():
                raise
        return True

    def delete_job(self, job_id: str) -> bool:
        self._run("delete", self.get_job_info(job_id).job_id)
        return True

    def _rows(self) -> list[dict[str, Any]]:
        return [row for row in listings.rows("jobs", self._address) if row.get("owner")]

    def _command(self, verb: str, *words: str) -> list[str]:
        return _launch.command("upwell", verb, f"--address={self._address}", *words)

    def _run(self, verb: str, *words: str, stderr: int = subprocess.PIPE) -> str:
        command = self._command(verb, *words)
        done = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=stderr)
        if done.returncode:
            raise RuntimeError((done.stderr or done.stdout).decode(errors="replace").strip())
        return done.stdout.decode(errors="replace")


def _parse(entrypoint: str) -> tuple[dict[str, str], list[str]]:
    """Into its variables, and what follows `python`. No shell is run, since only Python can be recovered."""
    lexer = shlex.shlex(entrypoint.replace("\\\n", ""), posix=True, punctuation_chars=True)
    lexer.whitespace_split, lexer.commenters = True, ""
    words, variables = list(lexer), {}
    while words and (setting := re.fullmatch(r"([A-Za-z_]\w*)=(.*)", words[0], re.DOTALL)):
        variables[setting[1]], words = setting[2], words[1:]
    is_python = words and re.fullmatch(r"python[\d.]*", os.path.basename(words[0]))
    words = words[1 + (words[1:2] == ["-u"]) :]
    is_script = words and (words[0] == "-m" or not words[0].startswith("-"))
    expands = re.search(r"[$`]", re.sub(r"""'[^']*'|\\.|("(?:\\.|[^"\\])*")""", r"\1", entrypoint))
    if not (is_python and is_script) or expands or any(map(_SHELL_WORD.fullmatch, words)):
        raise ValueError(
            f"Upwell runs no shell for a job, so {entrypoint!r} must be `[NAME=VALUE ...] python SCRIPT ...` or "
            "`python -m MODULE ...`, with no $, pipe or redirection"
        )
    return variables, words


def _details(row: dict[str, Any]) -> JobDetails:
    ended_s, status = row["ended_s"], JobStatus(_STATUSES.get(row["state"], "RUNNING"))
    times_ms = int(row["started_s"] * 1e3), ended_s and int(ended_s * 1e3)
    command = f"python {row['command']}"
    return JobDetails(row["name"], row["driver"], command, status, row["state"], *times_ms, row["exit_status"])
