# Bug R3201: fixed.
"""Tasks and actors talk to a server after native draws, and their node dies. Right: the server has only the keys that
they return, and one whose draw was a login's nonce, or was never sent, goes on as if it had drawn nothing."""

import asyncio
import collections
import ctypes
import socket
import socketserver
import threading
import uuid

from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

keys, waiting, is_over = collections.defaultdict(set), set(), threading.Event()


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            name, verb, word = line.decode().split()
            if verb == "key":
                keys[name].add(word)
                continue
            if verb == "wait":
                waiting.add(name)
                is_over.wait()
            self.wfile.write(f"{uuid.uuid4().hex if verb == 'challenge' else 'ok'}\n".encode())


def draw():
    ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
    return drawn.raw.hex()


class Client:
    def __init__(self, name, port):
        source = ("127.0.0.1", 0) if name == "bound" else None
        self.name, self.connection = name, socket.create_connection(("127.0.0.1", port), source_address=source)

    def tell(self, verb, word="-"):
        self.connection.sendall(f"{self.name} {verb} {word}\n".encode())

    def ask(self, verb, word="-"):
        self.tell(verb, word)
        return self.connection.recv(100).decode().strip()


async def talk_in_a_loop(name, port):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(f"{name} key {(key := draw())}\n{name} wait -\n".encode())
    await reader.readline()
    return {key}


def talk(name, port):
    if name == "asyncio":
        return asyncio.run(talk_in_a_loop(name, port))
    sent = [draw()] if name in ("before_connecting", "bound") else []
    client = Client(name, port)
    match name:
        case "before_connecting":
            for _ in range(100):
                client.ask("challenge")
            client.tell("key", sent[0])
        case "after_connecting" | "in_a_call":
            for key in draw, draw, lambda: uuid.uuid4().hex, lambda: uuid.uuid4().hex:
                sent.append(key())
                client.tell("key", sent[-1])
        case "nonce_first":
            client.ask("login", client.ask("challenge", draw()))
            sent.append(uuid.uuid4().hex)
            client.tell("key", sent[0])
        case "nonce_after_challenge":
            client.ask("login", client.ask("challenge") + draw())
            client.ask("challenge")
        case "bound":
            client.ask("login", sent.pop())
        case "never_sent":
            draw()
            for _ in range(3):
                client.ask("challenge")
    client.ask("wait")
    return set(sent)


@ray.remote(num_cpus=0, max_task_retries=-1)
class Talker:
    def talk(self, name, port):
        return talk(name, port)


def main():
    start()
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *_: None  # Each death resets its connections.
    threading.Thread(target=server.serve_forever, daemon=True).start()
    port, own = server.server_address[1], ray.get_runtime_context().get_node_id()
    victim = next(it["NodeID"] for it in ray.nodes() if it["NodeID"] != own)
    there = {"scheduling_strategy": NodeAffinitySchedulingStrategy(victim, soft=True)}
    names = ["before_connecting", "after_connecting", "nonce_first", "nonce_after_challenge", "never_sent"]
    names += ["asyncio", "bound"]
    refs = {name: ray.remote(num_cpus=0, **there)(talk).remote(name, port) for name in names}
    refs["in_a_call"] = Talker.options(**there).remote().talk.remote("in_a_call", port)
    assert until(lambda: len(waiting) == len(refs), 60), waiting
    kill(victim)
    is_over.set()
    return differs([name for name, ref in refs.items() if get(ref) != keys[name]], [])


run(main)
