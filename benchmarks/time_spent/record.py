"""What one machine has done so far. Every count only grows, so any two samples give the time between them."""

import os
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from ..training import trace

TRACES = Path("/dev/shm")


class Recorder:
    def __init__(self) -> None:
        self._used_s: dict[psutil.Process, tuple[float, float]] = {}
        self._roles_s: Counter[str] = Counter()
        self._read: dict[Path, int] = dict.fromkeys(_traces(), -1)
        self._calls: set[int] = set()
        self._simulators: set[int] = set()
        self._work_s = 0.0
        self._count_processes()

    def sample(self) -> dict[str, Any]:
        self._count_processes()
        self._count_work()
        disks = psutil.disk_io_counters()
        return {
            "cores": psutil.cpu_count(),
            "cpu_s": psutil.cpu_times()._asdict(),
            "roles_s": dict(self._roles_s),
            "work_s": self._work_s,
            "simulators": len(self._simulators),
            "sent_bytes": max(card.bytes_sent for card in psutil.net_io_counters(pernic=True).values()),
            "written_bytes": disks.write_bytes,
            "disk_busy_s": disks.busy_time / 1e3,
            "load": os.getloadavg()[0],
        }

    def _count_processes(self) -> None:
        """A snapshot's writer is gone too soon to be seen, so it counts when its worker reaps it."""
        processes = [it for it in psutil.process_iter(["name", "cmdline", "cpu_times", "ppid"]) if it.info["cpu_times"]]
        workers = {it.pid for it in processes if "upwell._worker" in (it.info["cmdline"] or [])}
        used_s = {}
        for process in processes:
            command, times = process.info["cmdline"] or [], process.info["cpu_times"]
            own_s, reaped_s = used_s[process] = times.user + times.system, times.children_user + times.children_system
            own_before_s, reaped_before_s = self._used_s.get(process, (0, 0))
            if process.pid in workers and process.info["name"] != "upwell-image":
                self._roles_s["workers"] += own_s - own_before_s
                if process.info["ppid"] in workers:  # not the fork server, which reaps the workers themselves
                    self._roles_s["snapshots"] += reaped_s - reaped_before_s
            elif any(word.endswith("upwell/_lean.py") for word in command):
                self._roles_s["nodes"] += own_s - own_before_s
        self._used_s = used_s

    def _count_work(self) -> None:
        """The nominal time of the calls that returned here, each once. Earlier runs' traces are passed over."""
        for path in _traces():
            if (start := self._read.get(path, 0)) < 0:
                continue
            count = max(0, path.stat().st_size - start) // trace.SAMPLE.itemsize
            samples = np.fromfile(path, trace.SAMPLE, count, offset=start)
            self._read[path] = start + samples.nbytes
            for call, _, _, nominal_ms, _, _ in samples[samples["ran"] == 0].tolist():
                if call not in self._calls:
                    self._calls.add(call)
                    self._simulators.add(trace.split_call_id(call)[1])
                    self._work_s += nominal_ms / 1e3


def _traces() -> list[Path]:
    return list(TRACES.glob("upwell-training-*/samples"))
