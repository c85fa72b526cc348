"""The machines of `tools.moves`, each with a small memory by cgroup v1, and drivers on a machine with no node."""

import os

os.environ["CASE_HOST"] = "10.9.0.1"
from tools.moves import *

_OWN_CGROUP = Path(
    "/sys/fs/cgroup/memory", Path("/proc/self/cgroup").read_text().partition(":memory:/")[2].split("\n")[0]
)
_boxes = {}
_holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
_holder.stdout.readline()
_ENTER = f"nsenter --net=/proc/{_holder.pid}/ns/net"
subprocess.run(
    f"""set -e; ip link add near type veth peer name far netns {_holder.pid}
                   ip address add {HOST}/24 dev near; ip link set near up
                   {_ENTER} sh -ec 'ip address add 10.9.0.2/24 dev far; ip link set far up; ip link set lo up'""",
    shell=True,
    check=True,
)


def small_machines(*sizes_mb):
    for n, size_mb in enumerate(sizes_mb, 1):
        (box := _boxes.setdefault(n, _OWN_CGROUP / f"{Path(DIR).name}-{n}")).mkdir()
        (box / "memory.limit_in_bytes").write_text(str(size_mb << 20))
        prefixes[n] = ["sh", "-c", f'echo $$ > {box}/cgroup.procs; exec "$@"', "sh"]
    machines(len(sizes_mb))


def far_driver(code, is_far=True):
    script = f"import os, time, numpy as np, upwell as ray; ray.init({ADDRESS!r}, namespace='case')\n{code}"
    return subprocess.Popen(
        [*_ENTER.split() * is_far, sys.executable, "-c", script], stdout=-1, stderr=subprocess.STDOUT, text=True
    )


def last_words(driver, seconds=60):
    try:
        return driver.communicate(timeout=seconds)[0].strip()[-400:]
    except subprocess.TimeoutExpired:
        driver.kill()
        return f"{driver.communicate()[0].strip()[-300:]} (no end in {seconds} s)"


def dead_nodes():
    return [n for n, node in nodes.items() if node.poll() is not None]


def kills():
    return [int((box / "memory.oom_control").read_text().split()[-1]) for box in _boxes.values()]


def run(main):
    def remove(box):
        harness._kill_all(
            it for it in psutil.Process(1).children(recursive=True) if it.pid != os.getpid()
        )  # only this namespace's
        return subprocess.run(["rmdir", box], capture_output=True).returncode == 0

    def main_then_tidy():
        try:
            is_wrong = main()
            os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # The driver would now warn that its cluster has gone.
            return is_wrong
        finally:
            for box in _boxes.values():
                until(lambda: remove(box))

    harness.run(main_then_tidy)
