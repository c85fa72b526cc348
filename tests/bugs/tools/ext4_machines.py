"""Four machines. Each sees its own ext4 disk at LOCAL, which outlasts its node. The script is on the first.

Work that has the options `on(2)` begins on machine 2, and can be recovered only on 3.
"""

import contextlib
import fcntl
from pathlib import Path

import harness
from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

LOCAL, SHARED = f"{DIR}/local", f"{DIR}/shared"
ADDRESS = ",".join(f"127.0.0.1:79{n}0" for n in range(1, 5))
os.environ.update(UPWELL_KEY_FILE=f"{DIR}/key", HOME=DIR, OMP_NUM_THREADS="1")
nodes = {}


def sh(line):
    subprocess.run(line, shell=True, check=True, timeout=60)


def until(test, seconds=60):
    deadline = time.monotonic() + seconds
    while not (found := test()):
        assert time.monotonic() < deadline, "the case could not be set up"
        time.sleep(0.02)
    return found


def disk(n):
    """That machine's LOCAL, as the script sees it."""
    return Path(f"{DIR}/disk{n}")


def boot(n):
    flags = f"--dir={DIR}/{n} --listen=127.0.0.1:79{n}0 --machine={n} --id={n:08} --cpus=2 --key-file={DIR}/key".split()
    flags += (
        ["--store-bytes=500000000"] + [f"--join={ADDRESS}"] * (n > 1) + ['--resources={"lab": 1000}'] * (n in (2, 3))
    )
    mounts = f"mount --bind {disk(n)} {LOCAL} && umount {' '.join(str(disk(it)) for it in range(1, 5))}"
    nodes[n] = subprocess.Popen(
        ["unshare", "-m", "sh", "-c", mounts + ' && exec "$@"', "sh", UPWELL, "node", *flags],
        stdout=open(f"{DIR}/{n}.log", "a"),
        stderr=subprocess.STDOUT,
    )


def ask(verb, *words, timeout=60):
    done = subprocess.run(
        [UPWELL, verb, "--address", ADDRESS, *map(str, words)], capture_output=True, text=True, timeout=timeout
    )
    return done.returncode, done.stdout, done.stderr


def ready(count=4):
    until(
        lambda: (
            ask("status", "--json")[1].count('"ready"') >= count
            and sum(it["state"] == "ready" for it in json.loads(ask("status", "--json")[1])["nodes"]) >= count
        )
    )


def machines():
    os.makedirs(LOCAL), os.makedirs(SHARED)
    for n in range(1, 5):
        sh(
            f"mkdir {disk(n)} && truncate -s 600M {disk(n)}.img && mkfs.ext4 -q -b 4096 "
            f"{disk(n)}.img && mount -o loop {disk(n)}.img {disk(n)}"
        )
    boot(1)
    until(lambda: "Address" in Path(DIR, "1.log").read_text())
    for n in 2, 3, 4:
        boot(n)
    ready()
    ray.init("127.0.0.1:7910")


def on(n):
    return dict(
        scheduling_strategy=NodeAffinitySchedulingStrategy(f"{n:08}", soft=True),
        num_cpus=0,
        resources={"lab": 1} if n in (2, 3) else {},
    )


def family(n):
    root = psutil.Process(nodes[n].pid)
    return [root, *root.children(recursive=True)]


def kill_machine(n):
    """Under the control too."""
    harness._kill_all(everyone := family(n))
    nodes[n].wait()
    psutil.wait_procs(everyone, timeout=5)


def drop_unsynced(n):
    """Of a machine that has been killed: what a power cut takes from its LOCAL."""
    folder = os.open(disk(n), os.O_RDONLY)
    fcntl.ioctl(folder, 0x8004587D, (2).to_bytes(4, sys.byteorder))  # FS_IOC_SHUTDOWN, with no flush of the journal
    os.close(folder)
    until(lambda: subprocess.run(["umount", disk(n)], capture_output=True).returncode == 0, 10)
    sh(f"mount -o loop {disk(n)}.img {disk(n)}")


def pause_at(name):
    """In a worker: says that it has got this far, and waits for the script to `release` it. Nothing is recorded."""
    with ray.unrecorded(saves=False):
        Path(SHARED, f"{name}.at").write_text(str(os.getpid()))
        while not os.path.exists(f"{SHARED}/{name}.go"):
            time.sleep(0.02)


pause_at.__module__ = "__main__"  # So it is sent by value, and no worker imports this module.


def reached(name):
    """The PID of the worker that waits there."""
    path = Path(SHARED, f"{name}.at")
    pid = int(until(lambda: path.exists() and path.read_text()))
    path.unlink()
    return pid


def release(name):
    Path(SHARED, f"{name}.go").touch()


def outcome(ref, seconds=40):
    try:
        return get(ref, seconds)
    except Exception as error:
        return f"{type(error).__name__}: {' '.join(str(error).split())[-300:]}"


def differs(what, got, right):
    print(f"{what}: got {got}, right is {right}")
    return got != right


def run(main):
    def tidily():
        try:
            return main()
        finally:
            for n in range(1, 5):
                if os.path.ismount(disk(n)):
                    subprocess.run(f"fsfreeze -u {disk(n)}; umount -l {disk(n)}", shell=True, capture_output=True)

    harness.run(tidily)
