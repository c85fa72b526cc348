# Bug F2402: fixed.
"""An actor's commands append to logs on its machine's disk, and so does another program. The node comes back with that
folder mounted from another place. The logs were put back as the commands had left them. Right: all lines stay."""

from tools.moves import *


@ray.remote(checkpoint="pickle")
class Logger:
    def add(self, line):
        with open(f"{OWN}/mixed", "a") as log:
            print(line, file=log)
        subprocess.run(f"echo {line} >> {OWN}/mixed; echo {line} >> {OWN}/commands", shell=True, check=True)


def main():
    machines()
    kill_machine(3)
    logger, logs = Logger.options(**on(2)).remote(), [Path(DIR, "disk2", it) for it in ("mixed", "commands")]
    get(logger.add.remote(1), 100)
    for log in logs:
        subprocess.run(f"echo x >> {log}", shell=True, check=True)
    kill_machine(2, always=True)
    if not CONTROL:
        Path(DIR, "disk2").symlink_to(Path(DIR, "disk2").rename(f"{DIR}/moved"))
    boot(2)
    get(logger.add.remote(2), 100)
    return differs(["".join(it.read_text().split()) for it in logs], ["11x22", "1x2"])


run(main)
