# Bug M11: fixed.
# It needs cgroup v1.
"""A node's cgroup allows it no more processes, and a program makes more actors than it has spare workers. No fault.
The script should be told of that limit, and the actors should start once it is raised."""

from tools.small_memory import *

SCRIPT = """
    import sys
    import upwell as ray

    @ray.remote(num_cpus=0)
    class Environment:
        def reset(self):
            return 1

    ray.init(address=sys.argv[1])
    environments = [Environment.remote() for _ in range(10)]
    print(sum(ray.get([environment.reset.remote() for environment in environments], timeout=60)))
"""


def main():
    machine = Machine(1)
    address = machine.found("--copies", 1)
    wait_until(lambda: psutil.Process(machine.process.pid).children(), 30)
    own = re.search(r":pids:/(.*)", Path("/proc/self/cgroup").read_text())[1]
    (cgroup := Path("/sys/fs/cgroup/pids", own, Path(DIR).name)).mkdir()
    try:
        (cgroup / "pids.max").write_text("1")
        for template in psutil.Process(machine.process.pid).children():
            (cgroup / "cgroup.procs").write_text(str(template.pid))
        script = subprocess.Popen(program(SCRIPT, address), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        is_told = any("pids.max" in line for line in script.stderr)
    finally:
        for pid in (cgroup / "cgroup.procs").read_text().split():
            (cgroup.parent / "cgroup.procs").write_text(pid)
        cgroup.rmdir()
    return differs((is_told, script.communicate()[0].strip()), (True, "10"))


run(main)
