# Bug F11: fixed.
"""A task starts a child, which adds a line to a table and then works on. The task's node dies, and the child with it.
The new child adds the line again. Right: the table has it once."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def launch(table):
    script = f"echo begun >> {table}; echo ready; read word"
    with subprocess.Popen(script, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        pause()


def main():
    start()
    task = launch.remote(table := folder("runs") / "table")
    pause.kill_node()
    return differs("lines", outcome(task) or table.read_text().split(), ["begun"])


run(main)
