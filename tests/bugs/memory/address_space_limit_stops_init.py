# Bug M1114: fixed.
"""A batch system limits a job's address space to 4 GB, as `ulimit -v` does, on a machine of 16 GB or more. The store
is sized by the machine, so it cannot be mapped, and `init` says that no node answers. The store should be sized to
fit, and the task should run."""

from tools.resource_limits import *

SCRIPT = """
    import resource, sys
    resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30))
    import upwell as ray

    ray.init(num_cpus=2, object_store_memory=int(sys.argv[1]) or None)
    print(ray.get(ray.remote(lambda: "ran").remote(), timeout=30))
"""


def main():
    script = subprocess.run(program(SCRIPT, 200 << 20 if CONTROL else 0), capture_output=True, text=True, timeout=90)
    print(script.stderr[-400:], end="")
    return differs(script.stdout.strip() or "nothing", "ran")


run(main)
