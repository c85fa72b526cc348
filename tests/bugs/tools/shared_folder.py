"""Machines that share a folder, modules and compiled libraries."""

from harness import *
from pathlib import Path
import contextlib
import ctypes
import threading

import harness
from tools.ledger import Ledger
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

OWN, SHARED = f"{DIR}/own", f"{DIR}/shared"
os.environ["HOME"] = DIR


def on(node, code, **options):
    return code.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True), **options)


def until(test, timeout=60, step=0.02):
    deadline = time.monotonic() + timeout
    while not (found := test()):
        if time.monotonic() > deadline:
            raise TimeoutError("the case never came to its trigger")
        time.sleep(step)
    return found


def answer(refs, timeout=40):
    """An error or a hang is an answer too."""
    try:
        return get(refs, timeout)
    except Exception as error:
        print(str(error)[-600:])
        return type(getattr(error, "cause", None) or error).__name__


def differs(got, expected):
    time.sleep(1)  # so that the engine's warnings come first
    print(f"got {got}, expected {expected}")
    return got != expected


def _nodes():
    here = ray.get_runtime_context().get_node_id()
    return here, *(node for node in harness._pids if node != here)


def cluster(*size, **modules):
    """The nodes' IDs, with the driver's first. `modules` has the sources of the user's own."""
    address = up(*size)
    os.mkdir(SHARED), os.mkdir(f"{DIR}/code"), sys.path.append(f"{DIR}/code")
    for name, source in modules.items():
        Path(DIR, "code", f"{name}.py").write_text(source)
    ray.init(address=address)
    return _nodes()


def machines(**variables):
    """The same for four machines, each with its own disk at OWN. All but the driver's have their own /dev/shm.
    Each has the `variables`, with its number in place of any braces."""
    command, address = f"{os.path.dirname(sys.executable)}/upwell", "127.0.0.1:7801"
    os.environ["UPWELL_KEY_FILE"] = key = f"{DIR}/key"
    os.mkdir(OWN), os.mkdir(SHARED)
    subprocess.run("mount -t tmpfs shm /dev/shm", shell=True, check=True)  # in the case's own namespace
    pids = {}
    for n in 1, 2, 3, 4:
        os.mkdir(f"{DIR}/disk{n}")
        mounts = f"mount --bind {DIR}/disk{n} {OWN}" + " && mount -t tmpfs shm /dev/shm" * (n > 1)
        flags = [
            f"--dir={DIR}/{n}",
            f"--listen=127.0.0.1:780{n}",
            f"--machine={n}",
            "--cpus=2",
            f"--key-file={key}",
            f'--resources={{"machine": {n}}}',
        ] + [f"--join={address}"] * (n > 1)
        pids[n] = subprocess.Popen(
            ["unshare", "-m", "sh", "-c", f'{mounts} && exec "$@"', "sh", command, "node", *flags],
            env=os.environ | {name.format(n): value.format(n) for name, value in variables.items()},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ).pid
        until(Path(key).exists)
    until(
        lambda: (
            subprocess.run([command, "status", "--address", address], capture_output=True, text=True).stdout.count(
                "ready"
            )
            >= 4
        ),
        step=0.2,
    )
    ray.init(address)
    for node in sorted(ray.nodes(), key=lambda node: node["Resources"]["machine"]):
        harness._pids[node["NodeID"]] = pids[node["Resources"]["machine"]]
    return _nodes()


def processes_of(node):
    root = psutil.Process(harness._pids[node])
    return [root, *root.children(recursive=True)]


def send(processes, number):
    for process in [] if CONTROL else processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def keep_busy(actors, seconds=6):
    """Calls `work` for long enough that each actor has a checkpoint."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        get([actor.work.remote() for actor in actors])


def library(source):
    path = f"{SHARED}/native.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-O1", "-pthread", "-x", "c", "-", "-o", path], input=source, text=True, check=True
    )
    return path
