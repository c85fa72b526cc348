"""What a workload is. Each imports its libraries as it needs them, so that a worker has only those."""

from abc import ABC, abstractmethod
from pathlib import Path


class Workload(ABC):
    """Plain Python that knows nothing of the engine. It must give what a twin gives that never failed."""

    def __init__(self, local: Path, shared: Path) -> None:
        """Only its machine has the folder `local`, and every machine sees `shared`."""
        self.local, self.shared = local, shared
        local.mkdir(parents=True, exist_ok=True)
        self.set_up()

    def set_up(self) -> None:  # noqa: B027
        pass

    @abstractmethod
    def step(self, number: int) -> object: ...

    @abstractmethod
    def finish(self) -> object: ...


class Unrepeatable(Workload):
    """One that can have no twin. Its `finish` gives what it has kept, which must be just what its steps gave."""
