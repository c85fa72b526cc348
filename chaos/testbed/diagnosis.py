"""What a cluster's nodes are doing when it fails to recover. A run in CI leaves nothing behind but what it prints."""

import contextlib
import re
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import psutil

from chaos.testbed.cluster import Cluster, Node

LOG_LINES, FRAMES, LINE_CHARACTERS = 3, 12, 500
SAMPLE_S = 0.3
DEBUGGER_LIMIT_S = 60
# One of gdb's frames that has a place in Rust source: its function, without type parameters, and that place.
FRAME = re.compile(r"^#\d+ +(?:0x\w+ in )?([^ <]+).* at \S*?(\w+\.rs:\d+)$", re.MULTILINE)


def of(cluster: Cluster, status: dict | None) -> list[str]:
    """A line for each node and each shard that is not ready, and more about the nodes that did not answer."""
    status = status or {"nodes": [], "shards": []}
    rows = {row["id"]: row for row in status["nodes"]}
    lines = [line for node in cluster.nodes for line in _node(node, rows.get(node.id), cluster.folder)]
    lines += [f"shard: {shard}" for shard in status["shards"] if not shard["ready"] or shard["learners"]]
    return [line[:LINE_CHARACTERS] for line in lines]


def _node(node: Node, row: dict | None, folder: Path) -> Iterator[str]:
    answers = bool(row and row["counts"])
    listed = ", ".join([row["state"], *row["roles"]]) if row else "not listed"
    yield f"{node} ({listed}) {'answers' if answers else 'is silent'}: {_process(node)}"
    yield from (f"  log: {line}" for line in node.last_words(LOG_LINES) if " upwell: " in line)
    if not answers and node.running() and not node.is_frozen():
        yield f"  threads: {_threads(node.pid)}"
        yield f"  event loop: {_stack(node.pid, folder / f'{node}.stacks')}"


def _process(node: Node) -> str:
    if not node.running():
        return "it has no process"
    if node.is_frozen():
        return "its process was stopped by a signal"
    process = psutil.Process(node.pid)
    return f"it uses {process.cpu_percent(SAMPLE_S):.0f}% of a core and {process.memory_info().rss >> 20} MiB"


def _threads(pid: int) -> str:
    """By name, and by where in the kernel they wait."""
    threads = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            threads[f"{(task / 'comm').read_text().strip()} in {(task / 'wchan').read_text()}"] += 1
    return ", ".join(f"{count} {thread}" for thread, count in threads.items())


def _stack(pid: int, path: Path) -> str:
    """Of the first thread, innermost frame first. Those of all threads go into the file."""
    if not shutil.which("gdb"):
        return "unknown, since gdb is not installed"
    limit = ["timeout", "--signal=KILL", str(DEBUGGER_LIMIT_S)]
    command = [*limit, "gdb", "-batch", "-p", str(pid), "-ex", "thread apply all -ascending backtrace"]
    path.write_bytes(subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True).stdout)
    first = path.read_text(errors="replace").partition("\nThread 1 ")[2].partition("\nThread ")[0]
    return " < ".join(f"{name.rpartition('::')[2]} {place}" for name, place in FRAME.findall(first)[:FRAMES])
