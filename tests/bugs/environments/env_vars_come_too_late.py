# Bug C6: fixed.
"""A task and an actor are given TZ and TMPDIR in their `runtime_env`. No fault. The process has read such settings
before they are set, so both give the wrong hour, and the task the wrong folder. They should behave as a process that
was started with them."""

from tools.outcomes import *


def look():
    return time.localtime(0).tm_hour, tempfile.gettempdir()


class Clock:
    def look(self):
        return look()


def main():
    variables = {"TZ": "JST-9", "TMPDIR": DIR}
    if CONTROL:
        code = "import tempfile, time; print((time.localtime(0).tm_hour, tempfile.gettempdir()))"
        got = [
            eval(subprocess.check_output([sys.executable, "-c", code], env=os.environ | variables)) for _ in range(2)
        ]
    else:
        ray.init(num_cpus=1)
        get(ray.remote(look).remote())
        remote = ray.remote(runtime_env={"env_vars": variables})
        got = [get(remote(look).remote()), get(remote(Clock).remote().look.remote())]
    return differs([(hour, folder == DIR) for hour, folder in got], [(9, True)] * 2)


run(main)
