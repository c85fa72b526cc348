"""Tells a driver what a recovery could not repeat exactly."""

from upwell._core.process import attached, process, thread
from upwell._worker.replay import disks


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
