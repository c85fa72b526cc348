"""Stops a recovery that cannot be exact, or tells its driver."""

from upwell._core.process import attached, process, thread
from upwell._native import TaskContext
from upwell._worker.replay import disks


def refuse(topic: str, reason: str, *, step: bytes | None = None) -> None:
    """Call it before a recovery makes a change again, or makes up what has been lost.

    The work goes on from an output snapshot in reserve if it has one. Otherwise a task or an open call raises
    `NondeterminismError`, and the call's actor lives. In both cases this never returns. It does, with a warning, for a
    call that has been answered, for a thread that is in no step, and with `on_divergence="warn"`.

    `reason` is a clause: "its child came to changes that it had made before". A thread of the engine names the `step`.
    """
    if disks.is_debugging() or not process.is_worker:
        return
    session = attached().session
    task_context = TaskContext(session)
    if step:
        task_context.act_for(step)
    task_context.report_repeat(reason)
    session.flush()
    warn(topic, f"was recovered after a failure, and {reason}. It goes on regardless.")


def diverge(reason: str) -> None:
    """The same for a replay that has gone wrong already. An actor dies of that in a call which it has answered."""
    if not disks.is_debugging() and process.is_worker:
        task_context = TaskContext(session := attached().session)
        task_context.report_read_afresh()
        task_context.report_divergence(reason)
        session.flush()


def warn(topic: str, trouble: str) -> None:
    """The trouble follows the name of the task or the actor."""
    if disks.is_debugging():
        return
    if process.actor:
        subject, driver = process.actor.cls.__name__, thread.run.driver if thread.run else process.actor.driver
    elif process.task:
        subject, driver, _ = process.task
    else:
        return
    subject = "The script" if process.is_script else subject
    attached().session.warn_once(driver, f"repeated:{subject}:{topic}", f"{subject} {trouble}")
