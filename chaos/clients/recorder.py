"""The API, with every use of it written down."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import upwell
from chaos.clients.programs import summary
from chaos.record import Writer
from upwell.exceptions import GetTimeoutError, RayError

# A get that times out is just asked again. This only makes sure that timeouts meet faults too.
GET_TIMEOUT_S = 2


class Named(NamedTuple):
    """A ref, and the name by which the records know its result."""

    name: str
    ref: Any


def describe(error: BaseException) -> dict:
    return {"error": type(error).__name__, "message": str(error)[-400:]}


class Recorder:
    """One for each thread."""

    def __init__(self, writer: Writer) -> None:
        self.writer = writer
        self._provisional: list[tuple[int, str]] | None = None

    def submit(self, name: str, kind: str, send: Callable[[], Any], **spec) -> Named:
        op = self.writer.invoke("submit", name=name, kind=kind, **spec)
        with self._unknown_on_error(op):
            ref = send()
        # `hex()` would wait for a save and pin the value, and so hide an early answer or an early collection.
        identity = ref._id.hex()
        if self._provisional is None:
            self.writer.complete(op, "ok", id=identity)
        else:
            self._provisional.append((op, identity))
        return Named(name, ref)

    @contextlib.contextmanager
    def batch(self) -> Iterator[None]:
        """Submissions inside count as acknowledged only when the block has ended."""
        self._provisional = made = []
        try:
            with upwell.batch():
                yield
        except Exception as error:
            for op, _ in made:
                self.writer.complete(op, "unknown", **describe(error))
            raise
        finally:
            self._provisional = None
        for op, identity in made:
            self.writer.complete(op, "ok", id=identity)

    def read(self, named: Named) -> Any:
        """None if the result is an error."""
        return self._read(named.name, lambda: named.ref)

    def read_by_id(self, name: str, identity: str) -> Any:
        return self._read(name, lambda: upwell.ObjectRef.from_hex(identity), by_id=True)

    def publish(self, named: Named) -> str:
        return self.do("publish", named.ref.hex, lambda identity: {"id": identity}, name=named.name)

    def do(self, function: str, act: Callable[[], Any], report: Callable[[Any], dict] = lambda _: {}, **fields) -> Any:
        """Any other operation. None if it is refused, which names and lookups are by `ValueError`."""
        op = self.writer.invoke(function, **fields)
        with self._unknown_on_error(op):
            try:
                result = act()
            except (RayError, ValueError) as error:
                self.writer.complete(op, "fail", **describe(error))
                return None
        self.writer.complete(op, "ok", **report(result))
        return result

    def _read(self, name: str, find: Callable[[], Any], **fields) -> Any:
        def get():
            ref = find()
            while True:
                with contextlib.suppress(GetTimeoutError):
                    return upwell.get(ref, timeout=GET_TIMEOUT_S)

        def report(value):
            return {"value": summary(value) if isinstance(value, dict) else value}

        return self.do("read", get, report, name=name, **fields)

    @contextlib.contextmanager
    def _unknown_on_error(self, op: int) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self.writer.complete(op, "unknown", **describe(error))
            raise
