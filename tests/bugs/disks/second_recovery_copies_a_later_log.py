# Bug F7036: fixed.
"""LOST data, in silence. Two ordinary faults: a machine dies, and later the worker is killed. An actor rotates its
log by copying and truncating it, on its machine's disk. It has no snapshot yet. It is recovered on another machine,
logs more, and then its worker is killed. The copy now has the later lines, and the first ones are nowhere. Right:
the copy has the first lines, and the log the later ones. A task fails alike. The control has only the death.
"""

from tools.ext4_machines import *

LOG = f"{LOCAL}/log"


@ray.remote
class Simulator:
    def play(self, episode):
        with open(LOG, "a") as log:
            print(episode, file=log)
        if episode == 2:
            shutil.copy(LOG, f"{LOG}.1")
            os.truncate(LOG, 0)
        return os.getpid()

    def lines(self):
        return [Path(it).read_text().split() for it in (f"{LOG}.1", LOG)]


def main():
    machines()
    simulator = Simulator.options(**on(2)).remote()
    get([simulator.play.remote(episode) for episode in range(3)])
    kill_machine(2)
    pid = get([simulator.play.remote(episode) for episode in range(3, 6)])[-1]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(simulator.play.remote(6))
    return differs("the copy and the log", get(simulator.lines.remote()), [list("012"), list("3456")])


run(main)
