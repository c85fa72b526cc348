"""`upwell submit`, `wait` and `stop`, once the command has checked its arguments."""

from __future__ import annotations

import os
import signal
import sys
import tokenize
from typing import Any

import upwell
from upwell import _as_ray
from upwell._driver import program_name
from upwell._native import Failure
from upwell._printing import Printer, listeners
from upwell._process import attached
from upwell._script import OUTPUT_TOPIC, Ending, Follower, SubmittedScript
from upwell.exceptions import RayError, SessionLost

_WARNINGS_PERIOD_S = 1.0
_DRIVER_DIGITS = 24
"""A job's ID begins with that of the driver that submitted it."""


def submit(argv: list[str]) -> str:
    """Returns the job's ID, once the job is saved."""
    path = os.path.abspath(argv[0])
    with tokenize.open(path) as file:
        source = file.read()
    # Workers are given this path, so the script finds the modules beside it, as it would under `python`.
    sys.path[:0] = os.path.dirname(path), _as_ray.FOLDER
    # With a checkpoint beside its result, a script that has ended is never replayed.
    # One that differs when it is run again goes on, as a task would.
    on_divergence = attached().program.on_divergence or "warn"
    host: Any = upwell.remote(num_cpus=0, checkpoint="every_call", on_divergence=on_divergence)(SubmittedScript)
    attached().session.name_program(program_name(path))
    job: str = host.remote().run_submitted_script.remote(path, source, argv).hex()
    return job


def wait(job: str, follower: Follower) -> int:
    result, shown, is_over = upwell.ObjectRef.from_hex(job), 0, False
    while not is_over:
        is_over = bool(upwell.wait([result], timeout=_WARNINGS_PERIOD_S)[0])
        shown = _show_warnings(job[:_DRIVER_DIGITS], shown)
    ending = upwell.get(result)
    if not isinstance(ending, Ending):
        raise RayError(f"{job} is the ID of a value, but not of a job")
    follower.finish(ending)
    return ending.status


def _show_warnings(driver: str, shown: int) -> int:
    """Those after the first `shown` that the driver's program has had. Returns how many that makes."""
    session = attached().session
    # A driver is shown its own as they come. If their shard is lost, reading the result will say so.
    if driver == session.caller_id or isinstance(warnings := session.list_warnings(driver), Failure):
        return shown
    for _, text in warnings[shown:]:
        Printer(shows_output=False).show("warning", "", text)
    return len(warnings)


def stop(kind: str, *ids: str) -> int:
    """A script has two IDs: its call, whose cancellation reaches all that it submitted, and the actor that runs it."""
    match kind, [upwell.ObjectRef._from_any_hex(each) for each in ids]:
        case "call", [call]:
            upwell.cancel(call)
            print("The call is cancelled. If it has begun it may go on, unless you stop its actor.")
            return 0
        case "task", [task]:
            upwell.cancel(task, force=True)
            upwell.wait([task])
        case "script", [call, host]:
            upwell.cancel(call)
            _kill(host)
            upwell.wait([call])
        case _, [actor]:
            _kill(actor)
    print(f"The {kind} has been stopped.")
    return 0


def _kill(actor: upwell.ObjectRef[Any]) -> None:
    session = attached().session
    session.get([session.kill(actor, False)], None)


def main(verb: str, address: str, *arguments: str) -> int | str:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    follower = Follower()
    if verb == "run":
        listeners[OUTPUT_TOPIC] = follower.handle_event
    try:
        with upwell.init(address, log_to_driver=verb == "run"):
            if verb == "wait":
                return wait(arguments[0], follower)
            if verb == "stop":
                return stop(*arguments)
            job = submit(list(arguments))
            print(job, file=sys.stderr if verb == "run" else sys.stdout, flush=True)
            return wait(job, follower) if verb == "run" else 0
    except (OSError, RayError, SessionLost, SyntaxError, UnicodeDecodeError) as error:
        return f"upwell: {error}"


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
