# Bug F4305: fixed.
"""A task makes a script by appends, and closes it. Then it, or the driver, runs that. The node still has it open for
writing, so it is "text file busy". Right: it runs."""

import itertools

from harness import *
from tools.pauses import *


@ray.remote
def write(path, lines, runs):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o755)
    for line in [b"#!/bin/sh\n", *[b"true\n"] * lines]:
        os.write(descriptor, line)
    os.close(descriptor)
    if runs:
        subprocess.check_call([path])


def main():
    start()
    scripts, errors = folder("scripts"), []
    for number, (_, lines, runs) in enumerate(itertools.product(range(25), (2, 60), (False, True))):
        try:
            get(write.remote(path := scripts / str(number), lines, runs))
            subprocess.check_call([path])
        except OSError as error:
            errors.append(error.errno)
    return differs("errors", errors, [])


run(main)
