# Bug R20: fixed.
"""Each of some actors replies with something that it has asked about its process or its machine. After a node kill all
of them are dead for good. They should come back with their counts."""

import asyncio
import logging
import resource
import socket
import ssl
import threading

from tools.tallies import *


def free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count, self.report()


class Usage(Counter):
    def report(self):
        return resource.getrusage(resource.RUSAGE_SELF), os.times(), shutil.disk_usage("/var/tmp"), ssl.RAND_bytes(8)


class Log(Counter):
    def report(self):
        return logging.Formatter("%(asctime)s %(process)d %(relativeCreated)d").format(logging.makeLogRecord({}))


async def elapsed():
    began = asyncio.get_running_loop().time()
    await asyncio.sleep(0.001)
    return asyncio.get_running_loop().time() - began


class Loop(Counter):
    def report(self):
        return asyncio.run(elapsed())


class Port(Counter):
    def report(self):
        return free_port()


class Thread(Counter):
    def report(self):
        return threading.get_native_id()


class Address(Counter):
    def report(self):
        return id(self)


class Restart(Counter):
    def report(self):
        return ray.get_runtime_context().was_current_actor_reconstructed


def main():
    start()
    actors = [ray.remote(num_cpus=0)(cls).remote() for cls in Counter.__subclasses__()]
    get([actor.add.remote() for actor in actors])
    kill(node_of("actors", "Usage"))
    for actor in () if CONTROL else actors:
        ray.kill(actor, no_restart=False)
    return differs([answer(actor.add.remote())[0] for actor in actors], [2] * len(actors))


run(main)
