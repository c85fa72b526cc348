# Bug S7203: fixed.
"""HANG and ERROR, with one death: actors that work between calls are suspended under their program's saved tasks.

A script starts an async producer, whose own task puts an item in a queue every 5 s, and a task that reads eight
items. Another actor serves a socket from a thread, and a second task connects to that after 30 s. The script's
machine then dies, and none of that work was on it. Both actors are suspended about 13 s later. The first task then
waits for an item that never comes, with no warning, and the second raises `ConnectionRefusedError`. In the control
nothing dies, and both have their results.
"""

import signal
import subprocess
import sys
import time

from harness import CONTROL, get, kill, ray, run, up

SCRIPT = """
import asyncio, socket, sys, threading, time
import upwell as ray
from upwell.util.queue import Queue
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

ray.init(sys.argv[1])
elsewhere = dict(num_cpus=0, scheduling_strategy=NodeAffinitySchedulingStrategy("00000003", soft=True))

@ray.remote(**elsewhere)
class Producer:
    async def start(self, queue):
        self.task = asyncio.create_task(self.produce(queue))
    async def produce(self, queue):
        for number in range(8):
            await asyncio.sleep(5)
            await queue.put_async(number)

@ray.remote(**elsewhere)
class Server:
    def start(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.serve, daemon=True).start()
        return self.listener.getsockname()
    def serve(self):
        while True:
            with self.listener.accept()[0] as connection:
                connection.sendall(b"x")

@ray.remote(**elsewhere)
def consume(queue, producer):
    return [queue.get() for _ in range(8)]

@ray.remote(**elsewhere)
def ask(address, server):
    time.sleep(30)
    with socket.create_connection(address) as connection:
        return connection.recv(1)

queue, producer, server = Queue(actor_options=elsewhere), Producer.remote(), Server.remote()
ray.get(producer.start.remote(queue))
tasks = consume.remote(queue, producer), ask.remote(ray.get(server.start.remote()), server)
print(ray.get_runtime_context().get_node_id(), *(task.hex() for task in tasks), flush=True)
time.sleep(600)
"""


def outcome(text):
    try:
        return get(ray.ObjectRef.from_hex(text), 70)
    except ray.exceptions.RayError as error:
        return type(error).__name__


def main():
    address = up(4)
    script = subprocess.Popen([sys.executable, "-c", SCRIPT, address], stdout=subprocess.PIPE, text=True)
    node, *ids = script.stdout.readline().split()
    assert node != "00000003"
    if not CONTROL:
        script.send_signal(signal.SIGSTOP)
        kill(node)
        script.kill()
    time.sleep(3)
    ray.init(address=address)
    print(f"got {(got := [outcome(text) for text in ids])}")
    return got != [list(range(8)), b"x"]


run(main)
