"""`upwell slurm`: each task of a job step looks after one node, and the first also runs the script."""

from typing import NamedTuple


class LaunchError(Exception):
    """Says what went wrong, and what to do about it."""


class Options(NamedTuple):
    join: int | None
    scratch: str | None
    durability: str | None
    resume: str | None
    name: str | None
    pause_on_error: bool
    network: str | None
    node_flag: list[str]
    part: int | None
    """Of a heterogeneous job, the one that this machine is in."""

    def lasting_flags(self) -> list[str]:
        """For each start of a node."""
        return [*self.node_flag, *([f"--network={self.network}"] if self.network else [])]
