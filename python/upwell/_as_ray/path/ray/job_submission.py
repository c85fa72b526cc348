"""Stands in for Ray's client of jobs, by way of the commands in docs/jobs.md."""

from __future__ import annotations

import asyncio
import contextlib
import enum
import json
import os
import subprocess
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from upwell import _launch
from upwell._as_ray import absent, entrypoints, listings
from upwell._core import environments, literal_values
from upwell._core.process import process
from upwell._core.recording import replayed, site_of, unrecorded
from upwell._native import Recorder

__getattr__ = absent.names_of(__name__)

T = TypeVar("T")


class JobStatus(str, enum.Enum):
    PENDING, RUNNING, STOPPED, SUCCEEDED, FAILED = "PENDING", "RUNNING", "STOPPED", "SUCCEEDED", "FAILED"

    def __str__(self) -> str:
        return str(self.value)

    def is_terminal(self) -> bool:
        return self.value in ("STOPPED", "SUCCEEDED", "FAILED")


class JobType(str, enum.Enum):
    SUBMISSION, DRIVER = "SUBMISSION", "DRIVER"


_NAMES = "name", "driver", "id", "job_id"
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
    """In a task, an actor or a job, its calls are logged as any request of the outside world is."""

    _given: str | None = None

    def __init__(self, address: str | None = None, create_cluster_if_needed: bool = False, **_of_http: Any) -> None:
        self._given, self._address = listings.named(address), listings.address_of(address)
        if self._address.startswith("unix:"):
            self._given = self._address = listings.named(os.environ.get("UPWELL_ADDRESS")) or ""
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
        variables, words = entrypoints.parse(entrypoint)
        # A script holds no GPU, and so would not be shown the one that it had asked for.
        others["entrypoint_num_gpus"] = entrypoint_num_gpus
        if refused := [key for key, it in others.items() if it]:
            raise NotImplementedError(absent.lacking(f"{' and '.join(refused)} in submit_job"))
        name = submission_id or job_id or replayed(site_of("a job's name"), _new_name)
        plain = environments.with_full_paths(runtime_env or {})
        plain["env_vars"] = plain.get("env_vars", {}) | literal_values.escaped(variables)

        def submit() -> None:
            # Not as an argument, which every user could read.
            self._run("submit", f"--name={name}", "--runtime-env-json=-", *words, sent=json.dumps(plain).encode())

        _change(site_of("submit_job", name, entrypoint), submit, lambda: self._job_named(name))
        return name

    def list_jobs(self) -> list[JobDetails]:
        found = listings.fetch("jobs", self._target(), waits=True)
        if found.silent:
            raise RuntimeError(f"Not all jobs can be listed, since the shard of node {found.silent[0]} does not answer")
        return [_details(row) for row in found.rows if row.get("owner")]

    def get_job_info(self, job_id: str) -> JobDetails:
        for last in False, True:
            if row := next((row for row in self._rows() if job_id in map(row.get, _NAMES)), None):
                return _details(row)
            if not last:  # It waits for the job's shard, if that is changing hands.
                with contextlib.suppress(RuntimeError):
                    _observe(site_of("explain a job", job_id), lambda: self._run("explain", "--", job_id)[:0])
        raise RuntimeError(f"Job {job_id} does not exist, or the shard that lists it is down")

    def get_job_status(self, job_id: str) -> JobStatus:
        return self.get_job_info(job_id).status

    def get_job_logs(self, job_id: str) -> str:
        job = self.get_job_info(job_id).job_id
        return _observe(site_of("get_job_logs", job), lambda: self._run("logs", job, stderr=subprocess.STDOUT))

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
            _change(site_of("stop_job", job.job_id), lambda: self._run("stop", job.job_id), lambda: None)
        except RuntimeError:
            if not self.get_job_status(job_id).is_terminal():
                raise
        return True

    def delete_job(self, job_id: str) -> bool:
        job = self.get_job_info(job_id)
        _change(
            site_of("delete_job", job.job_id),
            lambda: self._run("delete", job.job_id),
            lambda: self._job_named(job.submission_id),
        )
        return True

    def _target(self) -> str | None:
        """A worker's own cluster may be on other machines by now."""
        return self._given if process.is_worker else self._address

    def _rows(self) -> list[dict[str, Any]]:
        return [row for row in listings.fetch("jobs", self._target(), waits=False).rows if row.get("owner")]

    def _job_named(self, name: str) -> str | None:
        return next((job.job_id for job in self.list_jobs() if job.submission_id == name), None)

    def _command(self, verb: str, *words: str) -> list[str]:
        return _launch.command("upwell", verb, f"--address={listings.present_address(self._target())}", *words)

    def _run(self, verb: str, *words: str, sent: bytes = b"", stderr: int = subprocess.PIPE) -> str:
        done = subprocess.run(self._command(verb, *words), input=sent, stdout=subprocess.PIPE, stderr=stderr)
        if done.returncode:
            raise RuntimeError((done.stderr or done.stdout).decode(errors="replace").strip())
        return done.stdout.decode(errors="replace")


@unrecorded()
def _new_name() -> str:
    return f"raysubmit_{os.urandom(8).hex()}"


def _observe(site: int, act: Callable[[], T]) -> T:
    if not Recorder.is_recording():
        return act()
    from upwell._worker.replay import outside  # No driver has a use for a worker's modules.

    return outside.observe(site, act)


def _change(site: int, act: Callable[[], object], look: Callable[[], str | None]) -> None:
    """Does it once in all attempts. What `look` gives is changed by it, which tells whether a lost attempt has."""
    if not Recorder.is_recording():
        act()
        return
    from upwell._worker.replay import outside

    def act_unless_done(*, is_in_doubt: bool) -> None:
        while not (is_in_doubt and look() != request.intent):
            process_before = outside.restores, os.getpid()
            try:
                act()
                return
            except RuntimeError:
                if is_in_doubt and look() != request.intent:
                    return
                # A snapshot may have held the command half way, and its connection has not come back with it.
                if process_before == (outside.restores, os.getpid()):
                    raise
                is_in_doubt = True

    if (request := outside.Request(site)).is_logged:
        request.outcome()
        return
    is_in_doubt = request.was_begun
    is_in_doubt |= request.begin(None if is_in_doubt else unrecorded()(look)())
    request.carry_out(lambda: act_unless_done(is_in_doubt=is_in_doubt))


def _details(row: dict[str, Any]) -> JobDetails:
    ended_s, status = row["ended_s"], JobStatus(_STATUSES.get(row["state"], "RUNNING"))
    times_ms = int(row["started_s"] * 1e3), ended_s and int(ended_s * 1e3)
    command = f"python {row['command']}"
    return JobDetails(
        row["name"], row.get("job_id") or row["driver"], command, status, row["state"], *times_ms, row["exit_status"]
    )
