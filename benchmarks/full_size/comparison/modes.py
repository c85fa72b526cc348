"""The ways of running that are compared, and the one node that each puts on a host."""

import os
from dataclasses import dataclass

from ..host import RAY_PORT, Host


@dataclass(frozen=True)
class Mode:
    engine: str = "upwell"
    durability: str = "disk"
    # For the programs, not the nodes.
    flags: tuple[str, ...] = ()


MODES = {
    "default": Mode(),
    "memory": Mode(durability="memory"),
    "ahead": Mode(flags=("--run-ahead",)),
    "declared": Mode(flags=("--declared",)),
    "ray": Mode(engine="ray"),
}


class WholeHost(Host):
    """Has one node, with all of its cores. Ray's head is the first host's node, so the driver has workers beside it."""

    def up(self) -> None:
        self.dir.mkdir(parents=True, exist_ok=True)
        if self.engine == "ray":
            head = ["--head", f"--port={RAY_PORT}", "--include-dashboard=false"]
            role = [f"--address={self.address}"] if self.index else head
            command = self._ray_command(0, f"--num-cpus={self.cpus_each}", *role)
        else:
            command = self._upwell_command(0)
        self._start("node-0", command, sorted(os.sched_getaffinity(0)))
