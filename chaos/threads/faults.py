"""Strikes the nodes on which random programs run."""

import json
import signal
import time
from random import Random

import psutil

from chaos.ordinary.cluster import PATIENCE_S, Cluster, kill

NAMES = "worker", "kill", "freeze", "drain"
_FROZEN_S = 4


class StruckCluster(Cluster):
    def strike(self, fault: str, r: Random, node_id: str | None = None) -> None:
        """Kills every worker. Any other fault takes one node: by default, one that runs a program."""
        nodes = {name: psutil.Process(pid) for name, pid in self._pids().items()}
        if fault == "worker":
            kill([worker for node in nodes.values() for worker in self._workers_of(node)])
            return time.sleep(1)
        rows = [row for kind in ("actors", "tasks") for row in json.loads(self.command("list", kind, "--json"))]
        busy = [row["node"] for row in rows if row["node"] and row["label"] not in ("Ledger", "echo")]
        node = nodes[node_id or r.choice(busy or list(nodes))]
        family = [node, *node.children(recursive=True)]
        if fault == "freeze":
            kill(family, signal.SIGSTOP)
            time.sleep(_FROZEN_S)
            kill(family, signal.SIGCONT)
        else:
            kill(family) if fault == "kill" else node.terminate()
            psutil.wait_procs([node], PATIENCE_S)
        time.sleep(1)
        self._make_whole()
