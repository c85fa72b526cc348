# Bug O1303: fixed.
"""A submitted script's forked child appends a line, and works on. The node dies. The line was there twice. Right:
once."""

from tools.submitting import *

SCRIPT = """
import multiprocessing, sys, time

def work():
    with open(sys.argv[1], "a") as file:
        print("begun", file=file)
    time.sleep(5)

(child := multiprocessing.get_context("fork").Process(target=work)).start()
child.join()
"""


def main():
    up()
    job = submit(SCRIPT, path := f"{DIR}/log")
    until(lambda: lines_of(path))
    time.sleep(1)
    kill(node_of_script())
    status, _ = outcome_of(job)
    print("the file has", lines_of(path))
    return status or lines_of(path) != ["begun"]


run(main)
