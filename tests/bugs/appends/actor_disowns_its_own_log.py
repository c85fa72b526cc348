# Bug F979: fixed.
"""An actor appends to a log on its machine's own disk, and runs commands. An output snapshot found the line before it
was counted, took it for another process's, and left the log out. So after the machine's death the commands were run
again, and made other files. Right: those have what the replies said."""

from tools.own_disks import *


@ray.remote
class Stamper:
    def stamp(self):
        with open(OWN / "log", "a") as file:
            print("stamp", file=file)
        return subprocess.check_output("date +%N | tee -a stamps", shell=True, cwd=OWN, text=True).strip()

    def read(self):
        return (OWN / "log").read_text().split() + (OWN / "stamps").read_text().split()


def main():
    start_machines()
    stamper = on(4, Stamper).remote()
    told = [get(stamper.stamp.remote()) for _ in range(4)]
    kill_machine(4)
    return differs(outcome(stamper.read.remote(), 90), ["stamp"] * 4 + told)


run(main)
