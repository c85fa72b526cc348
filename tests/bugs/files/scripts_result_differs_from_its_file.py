# Bug O1303: fixed.
"""A submitted script appends a key that native code drew to a file, and later prints it. Its node dies in between. It
printed another key. Right: the same."""

from tools.submitting import *

SCRIPT = """
import ctypes, sys, time
ctypes.CDLL(None).getrandom(key := ctypes.create_string_buffer(4), 4, 0)
with open(sys.argv[1], "a") as file:
    print(key.raw.hex(), file=file)
time.sleep(6)
print(key.raw.hex())
"""


def main():
    up()
    job = submit(SCRIPT, path := f"{DIR}/keys")
    until(lambda: lines_of(path))
    time.sleep(1)
    kill(node_of_script())
    status, output = outcome_of(job)
    print("it reports", output.split(), "and the file has", lines_of(path))
    return status or output.split() != lines_of(path)


run(main)
