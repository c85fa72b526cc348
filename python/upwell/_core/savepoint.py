"""Marks a place from which a long method may be resumed."""

import sys

from upwell._core.process import process


def savepoint() -> None:
    """Lets an actor's method go on from this line after a failure, instead of from its beginning.

    Put it in the `while` loop of a method that runs for long. Every few seconds there is then a snapshot or, for an
    actor that has pickles, one with the method's variables too. In between it costs a look at the clock.

    It is needed only where you are warned that there can be no snapshot, as on a GPU. If it cannot work where it
    stands, a warning says why. Outside an actor it does nothing.
    """
    if process.is_worker and process.actor:
        process.actor.pass_mark(sys._getframe(1))
