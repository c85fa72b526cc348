# Bug O1715: fixed.
"""A node is started with the `--id` of one that is alive. It waited in silence. It should say why."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(1, "--copies", 1)
    flags = "--dir", WORK / "twin", "--id", "00000001", "--listen", nodes.at(2), "--join", nodes.address
    with open("twin.log", "w") as log:
        subprocess.Popen([sys.executable, "-m", "upwell", "node", "--cpus", "1", *flags], stdout=log, stderr=log)
    return not until(lambda: f"already, at {nodes.at(1)}" in Path("twin.log").read_text(), 60)


run(main)
