# Bug O1303: fixed.
"""A submitted script keeps a shell that appends lines to a file. The node dies while both are idle. Every line was
appended again. Right: each once."""

from tools.submitting import *

SCRIPT = """
import subprocess, sys, time
child = subprocess.Popen(["sh", "-c", 'while read line; do echo $line >> "$0"; echo ok; done', sys.argv[1]],
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
for episode in range(8):
    child.stdin.write(f"{episode}\\n")
    child.stdout.readline()
    time.sleep(4 if episode == 4 else 0.1)
child.stdin.close()
child.wait()
"""


def main():
    up()
    job = submit(SCRIPT, path := f"{DIR}/episodes")
    until(lambda: len(lines_of(path)) >= 5)
    time.sleep(1)
    kill(node_of_script())
    status, _ = outcome_of(job)
    print("the file has", *lines_of(path))
    return status or lines_of(path) != list("01234567")


run(main)
