# Bug M11: fixed.
"""The nodes have a hard limit of 128 open files, and a program makes 100 actors, as 900 would be under the usual
1,024. No fault. Some never start, and only the nodes' logs say why. They should start, or else the script should be
told that its nodes have too many open files."""

from tools.small_memory import *

import resource

SCRIPT = """
    import sys
    import upwell as ray

    @ray.remote(num_cpus=0)
    class Environment:
        def reset(self):
            return 1

    ray.init(address=sys.argv[1])
    with ray.batch():
        environments = [Environment.remote() for _ in range(100)]
        resets = [environment.reset.remote() for environment in environments]
    print(sum(ray.get(ray.wait(resets, num_returns=100, timeout=45)[0])), "started")
"""


def main():
    if not CONTROL:
        resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
    script = subprocess.run(program(SCRIPT, up()), capture_output=True, text=True, timeout=120)
    print(script.stderr[-600:], end="")
    is_told = any(words in script.stderr.lower() for words in ("open files", "ulimit", "descriptors"))
    print(f"got {script.stdout.strip()} and {'a' if is_told else 'no'} word of the limit, expected 100 or such a word")
    return script.stdout.strip() != "100 started" and not is_told


run(main)
