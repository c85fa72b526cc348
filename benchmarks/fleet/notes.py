"""The side channel by which timings and counts leave, so that no result depends on a clock or on placement.

Tasks append to files on their own machine. After the run one task on each node sums its files up, so the driver gets a
few kilobytes from each, however many calls there were.
"""

import os
from pathlib import Path
from typing import NamedTuple

import numpy as np

from ..training.trace import node_id


class Notes(NamedTuple):
    engine: str
    prefix: str
    """Of the files' paths. A folder could not be removed safely, since the nodes of a machine would share it."""

    @property
    def node(self) -> str:
        """The ID of the node that this code is running on."""
        return node_id(self.engine)

    def append(self, topic: str, rows: np.ndarray) -> None:
        file = os.open(self._path(topic), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        os.write(file, rows.tobytes())
        os.close(file)

    def take(self, topic: str, dtype: np.dtype) -> np.ndarray:
        """All that was appended on this node. Nothing is left behind."""
        path = self._path(topic)
        try:
            rows = np.fromfile(path, dtype)
        except FileNotFoundError:  # A task that was meant for a lost node may have come here first.
            return np.empty(0, dtype)
        path.unlink(missing_ok=True)
        return rows

    def _path(self, topic: str) -> Path:
        return Path(f"{self.prefix}.{self.node}.{topic}")
