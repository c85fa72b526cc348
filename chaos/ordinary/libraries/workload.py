"""What a workload is. Each imports its libraries as it needs them, so that a worker has only those."""

from abc import ABC, abstractmethod
from functools import cached_property
from pathlib import Path


class Workload(ABC):
    """Code that knows nothing of failures. It must give what a twin gives that never failed."""

    def __init__(self, local: Path, shared: Path) -> None:
        """Only its machine has the folder `local`, and every machine sees `shared`."""
        self._local, self.shared = local, shared
        self.set_up()

    @cached_property
    def local(self) -> Path:
        self._local.mkdir(exist_ok=True)
        return self._local

    def set_up(self) -> None:  # noqa: B027
        pass

    @abstractmethod
    def step(self, number: int) -> object: ...

    @abstractmethod
    def finish(self) -> object: ...


class Unrepeatable(Workload):
    """One that can have no twin. Its `finish` gives what it has kept, which must be just what its steps gave."""
