# Bug O1303: fixed.
"""A submitted script gives a natively drawn key to a command, which ends. Then its node dies. The command ran again,
with another key. Right: once."""

from tools.submitting import *

SCRIPT = """
import ctypes, subprocess, sys, time
ctypes.CDLL(None).getrandom(key := ctypes.create_string_buffer(4), 4, 0)
subprocess.run(["sh", "-c", 'echo $1 >> "$0"', sys.argv[1], key.raw.hex()], check=True)
time.sleep(6)
"""


def main():
    up()
    job = submit(SCRIPT, path := f"{DIR}/orders")
    until(lambda: lines_of(path))
    time.sleep(1)
    kill(node_of_script())
    status, _ = outcome_of(job)
    print("the file has", lines_of(path))
    return status or len(lines_of(path)) != 1


run(main)
