# Bug G7: fixed.
"""A task raises an error with a field called `pid` or `ip`. The caller that catches it reads the PID of the worker,
or None. It should read what the task put there. No fault needed."""

from tools.placement import *


class Unreachable(Exception):
    def __init__(self, ip):
        super().__init__(ip)
        self.ip = ip


def ping():
    raise Unreachable("10.0.0.7")


def inspect_process():
    psutil.Process(4_000_000)


def call(function):
    return function() if CONTROL else get(ray.remote(function).remote())


def main():
    ray.init(num_cpus=1)
    try:
        call(ping)
    except Unreachable as error:
        ip = error.ip
    try:
        call(inspect_process)
    except psutil.NoSuchProcess as error:
        pid = error.pid
    return differs((ip, pid), ("10.0.0.7", 4_000_000))


run(main)
