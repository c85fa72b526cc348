"""A ref that holds nothing, for the handles that `get_actor` gives a driver."""

from __future__ import annotations

from typing import Any

from upwell._core.process import attached, process
from upwell._native import ObjectRef, adopt


class WeakRef:
    """Even an adopted ref shares any hold that its process has, so this keeps only the ID. A call holds its actor."""

    def __init__(self, id: bytes) -> None:
        self._id = id
        self._session = attached().session

    def borrow(self) -> ObjectRef[Any]:
        """For as long as it takes to submit something."""
        session = attached().session
        # Another cluster may have another actor under the same ID.
        if session is not self._session and not {session, self._session} <= process.kindred_sessions:
            raise ValueError("This actor handle is from an earlier session. Call get_actor() again.")
        return adopt(self._id)

    def __reduce__(self) -> tuple[Any, ...]:
        """A task or an actor gets a ref that holds. If it is run again, what it was calling must still be there."""
        return strong, (self.borrow(),)


def strong(ref: ObjectRef[Any] | WeakRef) -> ObjectRef[Any]:
    return ref.borrow() if isinstance(ref, WeakRef) else ref
