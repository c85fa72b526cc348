# Bug F355: fixed.
"""An actor that can have no checkpoint opens its log and then gives up root. After its worker's death its writes
raise. They should not."""

from tools.tallies import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
class Service:
    def __init__(self):
        self.log = open(DIR + "/log", "a")
        self.never_pickled = (_ for _ in ())
        os.setuid(1234)

    def step(self):
        self.log.write("x")
        self.log.flush()
        return os.getpid()


def main():
    start()
    s = Service.remote()
    pid = get(s.step.remote())
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)
    print([answer(s.step.remote()) for _ in range(2)])
    return differs(Path(DIR, "log").read_text(), "xxx")


run(main)
