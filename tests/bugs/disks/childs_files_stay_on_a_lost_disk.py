# Bug K671: fixed.
"""An actor's shell makes files on its machine's own disk, which no command names. The machine dies, and the actor and
its shell are restored on another, where they were missing. Right: the shell finds them all."""

from tools.own_disks import *


@ray.remote
class Session:
    def __init__(self):
        self.shell = subprocess.Popen("sh", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def ask(self, line):
        print(line, file=self.shell.stdin)
        return self.shell.stdout.readline().strip()


def main():
    start_machines()
    session = on(4, Session).remote()
    get(session.ask.remote(f"cd {OWN}; mkdir -p a/b; echo 1 > a/b/x; cp a/b/x y; echo 2 >> y; mv y z; cd /; echo"))
    kill_machine(4)
    return differs(outcome(session.ask.remote(f"echo $(cat {OWN}/a/b/x {OWN}/z 2>&1)")), "1 1 2")


run(main)
