# Bug F7049: fixed.
"""TWICE and WRONG, in silence. Two ordinary faults: a machine dies, and later the worker is killed. An actor logs
through a `RotatingFileHandler` on its machine's disk, and has no snapshot yet. It is recovered on another machine,
where the log is rotated. Then its worker is killed. The new log is given the first machine's lines again, after its
own. Right: each line once, in order. A task fails alike, and so does a plain `os.rename` of a closed log. The extra
bytes bring the next rotation early, so an old file's lines may be lost too. The control has only the death.
"""

import logging.handlers

from tools.ext4_machines import *


@ray.remote
class Simulator:
    def __init__(self):
        self.logger = logging.Logger("run")
        self.logger.addHandler(logging.handlers.RotatingFileHandler(f"{LOCAL}/log", maxBytes=20, backupCount=2))

    def play(self, episode):
        self.logger.warning("ep %02d", episode)
        return os.getpid()

    def lines(self):
        return {it.name: it.read_text().splitlines() for it in sorted(Path(LOCAL).glob("log*"))}


def main():
    machines()
    simulator = Simulator.options(**on(2)).remote()
    get([simulator.play.remote(episode) for episode in range(3)])
    kill_machine(2)
    pid = get([simulator.play.remote(episode) for episode in range(3, 5)])[-1]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    return differs(
        "its logs", get(simulator.lines.remote()), {"log": ["ep 03", "ep 04"], "log.1": ["ep 00", "ep 01", "ep 02"]}
    )


run(main)
