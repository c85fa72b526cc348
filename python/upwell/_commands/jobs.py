"""`upwell submit`, `wait`, `stop` and `resume`, once the command has checked its arguments."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import sys
import time
from collections.abc import Callable
from typing import Any

import upwell
from upwell import _launch
from upwell._commands import script, submitted_folders
from upwell._commands.projects import Project, Refusal, owner
from upwell._commands.script_output import OUTPUT_TOPIC, Ending, Follower
from upwell._core import interpreters, marks, names, script_files
from upwell._core.process import Attachment, attached, current_address, process
from upwell._core.sources import importer, storing
from upwell._driver.printing import Printer, listeners
from upwell._native import Failure, JobNotes, listing
from upwell.exceptions import ActorAlreadyExistsError, ObjectExpiredError, RayError, SessionLost
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_WARNINGS_PERIOD_S = 1.0
_STOP_TIMEOUT_S = 5.0
"""For one round of stopping a whole job. The command then looks at what is left."""
_NODE_TIMEOUT_S = 15.0
_CHALLENGE_AFTER_S = 3.0
"""A name may be on its way back from a deleted job, or be that of one whose submitter is about to finish."""
_NAME_GAP_S = 0.5
_DRIVER_DIGITS = 24
"""A job's ID begins with that of the driver that submitted it."""
_OWN_NAME = "<upwell>"
"""By which listings know to leave these drivers out."""
_IS_JOB = "<job>"
"""A note among that driver's sources, which its shard looks for too."""


def submit(project: Project) -> str:
    """Returns the job's ID, once the job is saved."""
    interpreters.await_lock(attached())
    session, program = attached()
    # So all of its IDs begin alike. The rest is random, since two clusters may give their drivers the same.
    program = program.changed(job=session.caller_id + program.job[_DRIVER_DIGITS:])
    process.attachment = Attachment(session, program)
    source, driver = project.source.encode(), session.caller_id
    texts = [source, *(os.fsencode(f'"{word}"') for word in project.argv[1:])]
    stored = storing.sources_for(attached(), [*texts, f"import {project.module}".encode()] if project.module else texts)
    sources = [source, *filter(None, map(importer.kept_source, importer.kept.files))]
    # A script that runs in a copy of its folder finds there whatever it goes on to name.
    submitter = None if project.folder else submitted_folders.send_folders(sources, project.path, attached())
    program = program.changed(mark=marks.mark_of(driver), submitter=submitter, may_pause=project.may_pause)
    process.attachment = Attachment(session, program)
    if project.may_pause:
        from upwell._commands import resuming  # Its imports are slow.

        resuming.leave_plan(project, stored)
    session.offer_source(driver, _IS_JOB, b"")
    notes, tickets = JobNotes(session), []
    notes.submitted(driver, project.name, project.script, owner(), project.command, project.linger_ms)
    notes.identified(driver, program.job)
    if project.claim:
        tickets.append(upwell.ObjectRef.from_hex(notes.queued(driver, upwell.put(None)._id, project.claim)))
    host, claimed_at_s = _new_host(project.name, tickets)
    with upwell.batch():
        result = script.submit(host, project.path, project.source, project.argv, project.entry)
        notes.runs(driver, result._id)
        session.flush()  # A job whose last note is lost is dropped when this driver leaves.
    if project.name and time.time() > claimed_at_s + _CHALLENGE_AFTER_S / 2 and _has_been_dropped(driver):
        raise Refusal(f"the name {project.name} has gone to another job, since this command was held up")
    return result.hex()


def _new_host(name: str | None, tickets: list[upwell.ObjectRef[Any]]) -> tuple[Any, float]:
    """With the time from which it may have had the name."""
    holder, key = None, names.key(names.ACTOR, name or "", names.OF_JOBS)
    for _ in range(2):
        for _ in range(int(_CHALLENGE_AFTER_S / _NAME_GAP_S) + 1):
            began_s = time.time()
            with contextlib.suppress(ActorAlreadyExistsError):
                return script.new_host(name, *tickets), began_s
            holder = holder or names.look_up(key)
            time.sleep(_NAME_GAP_S)
        if holder:  # Its submitter may have died half way, and would keep the name for as long as it might return.
            JobNotes(attached().session).challenged(holder[0]._id.hex()[:_DRIVER_DIGITS])
    raise Refusal(f"the name {name} is taken. `upwell list jobs` shows by which job, and `upwell delete` frees it")


def _has_been_dropped(driver: str) -> bool:
    while True:
        found = json.loads(listing(current_address(), "jobs"))
        is_listed = any(row.get("driver") == driver and row["owner"] for row in found["rows"])
        if is_listed or not any(map(driver.startswith, found["silent"])):  # Its ID begins with its shard's.
            return not is_listed
        time.sleep(_NAME_GAP_S)


def is_job(job: str) -> bool:
    """One of an earlier release has left no note, and is known by its result."""
    if isinstance(notes := attached().session.offer_source(job[:_DRIVER_DIGITS], _IS_JOB, None), Failure):
        return False
    with contextlib.suppress(RayError, ValueError):
        return bool(notes) or isinstance(upwell.get(upwell.ObjectRef.from_hex(job), timeout=_NODE_TIMEOUT_S), Ending)
    return False


def wait(job: str, follower: Follower) -> int:
    result: upwell.ObjectRef[Ending] | None = upwell.ObjectRef.from_hex(job)
    shown = 0
    while result is not None:
        is_ready = upwell.wait([result], timeout=_WARNINGS_PERIOD_S)[0]
        shown = _show_warnings(job[:_DRIVER_DIGITS], shown)
        if is_ready:
            try:
                ending = upwell.get(result)
            except RayError as error:
                if not isinstance(error, ObjectExpiredError):
                    _show_last_output(job[:_DRIVER_DIGITS], follower)
                raise
            if not isinstance(ending, Ending):
                raise RayError(f"{job} is the ID of a value, but not of a job")
            result = ending.successor
    follower.finish(ending)
    status, *crash = bytes(ending.status)
    if crash:
        cause = f", the last time of signal {crash[0]} ({signal.strsignal(crash[0])})" if crash[0] else ""
        raise RayError(f"the script's worker died each time that it was run{cause}")
    return status


def _show_last_output(driver: str, follower: Follower) -> None:
    """For a job that has ended between two attempts, from the machine of the last."""
    with contextlib.suppress(RayError):
        changes = _on_each_node(script_files.last_change, driver)
        if any(changes.values()):
            read = _on(max(changes, key=changes.__getitem__), script_files.read)
            for index in range(2):
                follower.finish_with_tail(index, *upwell.get(read.remote(driver, index + 1), timeout=_NODE_TIMEOUT_S))
            return
    print("upwell: no machine that is up has what the script may have printed", file=sys.stderr)


def _show_warnings(driver: str, shown: int) -> int:
    """Those after the first `shown` that the driver's program has had. Returns how many that makes."""
    session = attached().session
    # A driver is shown its own as they come. If their shard is lost, reading the result will say so.
    if driver == session.caller_id or isinstance(warnings := session.list_warnings(driver), Failure):
        return shown
    for _, text in warnings[shown:]:
        Printer(shows_output=False).show("warning", "", text)
    return len(warnings)


def stop(lines: list[str]) -> int:
    """Each line has the kind and the ID of something to end. A script is asked first, so that it saves its output."""
    session, endings = attached().session, []
    work = [(kind, upwell.ObjectRef._from_any_hex(text)) for kind, text in map(str.split, lines)]
    for kind, ref in work:
        if kind.startswith("script:"):
            _, node, pid, driver = kind.split(":")
            for number in script.STOP_SIGNALS:
                _asking = _on(node, _ask_to_stop).remote(int(pid), marks.mark_of(driver), int(number))
                if upwell.wait([ref], timeout=_STOP_TIMEOUT_S)[0]:
                    break
    caller = process.engine.Caller(session)
    with upwell.batch():  # Or each of a long queue would wait for a save of its own.
        for kind, ref in work:
            if kind == "actor":
                endings.append(session.kill(ref, False))
            else:
                caller.cancel(ref, kind == "task", True)
                endings += [ref] * (kind == "task")
    session.flush()
    if endings:
        upwell.wait(endings, num_returns=len(endings), timeout=_STOP_TIMEOUT_S if len(work) > 1 else None)
    return 0


def _ask_to_stop(pid: int, mark: int, number: int) -> None:
    # Otherwise it is ending by itself, or has ended.
    if os.getpgid(pid) == os.getpgrp() and marks.may_be_jobs(pid, mark):
        os.kill(pid, number)


def sweep(driver: str) -> int:
    """Ends the programs that a job has left running. Says so, if there were any."""
    if any(_on_each_node(marks.kill_leftovers, marks.mark_of(driver)).values()):
        print("ended")
    return 0


def _on(node: str, function: Callable[..., Any]) -> Any:
    place = NodeAffinitySchedulingStrategy(node, soft=False)
    return upwell.remote(num_cpus=0, max_retries=0, scheduling_strategy=place)(function)


def _on_each_node(function: Callable[..., Any], *args: Any) -> dict[str, Any]:
    """Its results, from those that answer in time."""
    nodes = [node["NodeID"] for node in upwell.nodes() if node["Alive"]]
    asked, results = {_on(node, function).remote(*args): node for node in nodes}, {}
    ready, late = upwell.wait(list(asked), num_returns=len(asked), timeout=_NODE_TIMEOUT_S)
    for ref in late:
        upwell.cancel(ref)
    for ref in ready:
        with contextlib.suppress(RayError):
            results[asked[ref]] = upwell.get(ref)
    return results


def main(verb: str, address: str, *arguments: str) -> int | str:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    follower = Follower()
    if verb == "run":
        listeners[OUTPUT_TOPIC] = follower.handle_event
    try:
        project = Project(list(arguments)) if verb in ("submit", "run") else None
        with upwell.init(address, log_to_driver=verb == "run", runtime_env=project.runtime_env if project else None):
            attached().session.name_program(_OWN_NAME)
            if verb == "wait":
                return wait(arguments[0], follower)
            if verb == "stop":
                return stop(sys.stdin.readlines())
            if verb == "resume":
                from upwell._commands import resuming

                return resuming.resume(*arguments)
            if verb == "sweep":
                return sweep(arguments[0])
            if verb == "children":
                print(*marks.children_of(arguments[0], attached().session))
                return 0
            if verb == "is-job":
                print(end="yes" * is_job(arguments[0]))
                return 0
            assert project is not None
            job = submit(project)
            print(job, file=sys.stderr if verb == "run" else sys.stdout, flush=True)
            if project.forecast:
                print(f"upwell: queued {project.forecast}", file=sys.stderr, flush=True)
            return wait(job, follower) if verb == "run" else 0
    except (OSError, RayError, Refusal, SessionLost, SyntaxError, ValueError) as error:
        if isinstance(error, ObjectExpiredError) and verb == "wait" and arguments[1:] == ("listed",):
            os.execv(sys.executable, _launch.command("upwell", "wait", "--expired", "--address", address, arguments[0]))
        return f"upwell: {error}"


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
