"""Four machines, each with a disk of its own at `OWN`, a temporary folder and shared memory."""

from tools.commands import *

ADDRESS = ",".join(f"127.0.0.1:780{number}" for number in range(1, 5))
KEY = os.environ["UPWELL_KEY_FILE"] = str(WORK / "key")
OWN = WORK / "own"
NUMBERS = 1, 2, 3, 4
_nodes = {}


def _start_machine(number, is_bound):
    mounts = " && ".join(f"mount -t tmpfs own {folder}" for folder in (OWN, WORK / "tmp", "/dev/shm"))
    if is_bound:
        mounts += f" && mkdir {WORK}/volume{number} && mount --bind {WORK}/volume{number} {OWN}"
    flags = [f"--dir={WORK}/{number}", f"--listen=127.0.0.1:780{number}", f"--machine={number}", f"--id={number:08}"]
    flags += ["--cpus=4", f"--key-file={KEY}", *[f"--join={ADDRESS}"] * (number > 1)]
    script = f'{mounts} && echo {number} > {OWN}/name && exec "$@"'
    _nodes[number] = launch("unshare", "-m", "sh", "-c", script, "sh", UPWELL, "node", *flags)


def start_machines(*, are_bound=False):
    """If they `are_bound`, their disks are folders of one file system."""
    OWN.mkdir()
    _start_machine(1, are_bound)
    assert until(Path(KEY).exists)
    for number in NUMBERS[1:]:
        _start_machine(number, are_bound)
    assert until(lambda: command("status", "--address", ADDRESS)[1].count("ready") == len(NUMBERS))
    ray.init(ADDRESS)


def on(number, remote):
    near = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(f"{number:08}", soft=True)
    return remote.options(scheduling_strategy=near)


def seen_by(number, path=OWN):
    """That path as the machine has it."""
    return Path(f"/proc/{_nodes[number].pid}/root{path}")


def kill_machine(number):
    if not CONTROL:
        root = psutil.Process(_nodes[number].pid)
        harness._kill_all([root, *root.children(recursive=True)])


def kill_workers(classes):
    """Those of these actors, by their titles."""
    processes = [
        it for node in _nodes.values() if node.poll() is None for it in psutil.Process(node.pid).children(True)
    ]
    workers = [it for it in processes if any(name in _title_of(it) for name in classes)]
    assert workers
    harness._kill_all([] if CONTROL else workers)


def _title_of(process):
    try:
        return " ".join([process.name(), *process.cmdline()])
    except psutil.Error:
        return ""


def actor_rows():
    return json.loads(command("list", "actors", "--json", "--address", ADDRESS)[1])


def outcome(ref, timeout=40):
    """The value, or else the error in one line."""
    try:
        return get(ref, timeout)
    except Exception as error:
        lines = [line for line in str(error).splitlines() if line.strip() and "under a debugger" not in line]
        return f"{type(error).__name__}: {lines[-1].strip() if lines else ''}"
