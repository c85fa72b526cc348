"""Chosen nodes and bundles, paused nodes, and second drivers."""

import contextlib
import textwrap
import threading

import harness
from harness import *

from upwell.util import placement_group, placement_group_table, remove_placement_group
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy, PlacementGroupSchedulingStrategy


def outcome(action, seconds=20):
    """What `action()` returns, or else how it failed. It need not heed any timeout."""
    result = [(f"no answer in {seconds} s", "")]

    def attempt():
        try:
            result[0] = action(), ""
        except BaseException as error:
            result[0] = type(error).__name__, f"{str(error)[-600:]}\n"

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start()
    thread.join(seconds)
    value, message = result[0]
    print(message, end="")
    return value


def answer(refs, seconds=20):
    return outcome(lambda: ray.get(refs), seconds)


def here():
    return ray.get_runtime_context().get_node_id()


def on(node, soft=True):
    return NodeAffinitySchedulingStrategy(node, soft=soft)


def seat(group, index=-1):
    return PlacementGroupSchedulingStrategy(group, index)


def another_node():
    """Than the driver's."""
    return next(node for node in harness._pids if node != here())


def join(address, *flags, before=(), **variables):
    """Adds a node that differs from the others, and returns its ID. `before` is a command that starts it."""
    node = os.urandom(4).hex()
    command = [
        *before,
        UPWELL,
        "node",
        "--join",
        address,
        "--id",
        node,
        "--machine",
        node,
        "--dir",
        tempfile.mkdtemp(dir=DIR),
    ]
    command += ["--listen", f"127.0.0.1:{9000 + len(harness._pids)}", "--store-bytes", 200 << 20, *flags]
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    harness._pids[node] = subprocess.Popen(list(map(str, command)), env=os.environ | variables, **quiet).pid
    assert until(lambda: any(each["NodeID"] == node and each["Alive"] for each in ray.nodes())), "the node did not join"
    return node


@contextlib.contextmanager
def paused(node, *other_pids):
    """Freezes a machine: its node, its workers, and any driver that is said to be on it."""
    root = psutil.Process(harness._pids[node])
    processes = [] if CONTROL else [root, *root.children(recursive=True), *map(psutil.Process, other_pids)]
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
    yield
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()


def driver(text, *args):
    """Starts another program, whose input and output are pipes."""
    path = os.path.join(tempfile.mkdtemp(dir=DIR), "script.py")
    with open(path, "w") as file:
        file.write(textwrap.dedent(text))
    return subprocess.Popen(
        [sys.executable, path, *map(str, args)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )


def folder_with(files):
    folder = tempfile.mkdtemp(dir=DIR)
    for name, text in files.items():
        os.makedirs(os.path.dirname(path := os.path.join(folder, name)), exist_ok=True)
        with open(path, "w") as file:
            file.write(text)
    return folder
