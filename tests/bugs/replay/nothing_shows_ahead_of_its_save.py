# Bug R3201: fixed.
# It takes a minute or so.
"""While a node cannot save, its work gets a child's random result and shows it: from threads, coroutines and native
code. Right: nothing that was drawn in that time is seen before it ends. Name runners or channels to try only those."""

import asyncio
import contextlib
import ctypes
import itertools
import logging.handlers
import mmap
import multiprocessing
import queue
import re
import secrets
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

NATIVE = r"""
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>
long raw(long number, long a, long b, long c) {
    asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
static char large[1 << 20], text[64];
static volatile long is_told, target;
static void show(int signal) { if (is_told) is_told = 0, raw(1, target, (long)text, strlen(text)); }
static void *spin(void *_) { while (!is_told) usleep(1000); show(0); return 0; }
static void *block(void *_) { return (void *)raw(1, target, (long)large, sizeof large); }
void begin(long descriptor, int how) {
    pthread_t thread;
    struct itimerval often = {{0, 20000}, {0, 20000}};
    target = descriptor;
    if (how < 2) pthread_create(&thread, 0, how ? block : spin, 0);
    else signal(SIGALRM, show), setitimer(ITIMER_REAL, &often, 0);
}
void tell(char *it) { strcpy(large + sizeof large - 64, it); strcpy(text, it); is_told = 1; }
"""
SHOWN = re.compile(rb"<(\w+\.\w+)-(\d+)-\w{8}>")
LEAD_S, FROZEN_S, AT_ONCE = 0.2, 0.9, 14
WRITE, MKDIR = 1, 83


@ray.remote(num_cpus=0)
def draw(name, start=()):
    time.sleep(max([0, *(float(ray.get(it)) - time.time() for it in start)]))
    return f"<{name}-{time.time_ns()}-{secrets.token_hex(4)}>".encode()


def on(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node, soft=True), "num_cpus": 0}


def relay(source, path):
    with open(path, "ab", 0) as file:
        while not (text := source()):
            time.sleep(0.005)
        file.write(text)


def open_channel(kind, folder, port):
    """Returns what shows a text."""
    native, libc, path = ctypes.CDLL(f"{folder}/../native.so"), ctypes.CDLL(None), f"{folder}/file"
    native.raw.argtypes = ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_long

    def raw_writer(descriptor):
        return lambda text: native.raw(WRITE, descriptor, text, len(text))

    def raw_open(name=path):
        return libc.open(name.encode(), os.O_WRONLY | os.O_APPEND)

    match kind:
        case "append":
            descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
            for _ in range(4):
                os.write(descriptor, b"begun\n")
            return lambda text: os.write(descriptor, text)
        case "raw_file":
            return raw_writer(raw_open())
        case "raw_socket":
            return raw_writer(socket.create_connection(("127.0.0.1", port)).detach())
        case "socket":
            return socket.create_connection(("127.0.0.1", port)).sendall
        case "raw_mkdir":
            return lambda text: native.raw(MKDIR, folder.encode() + b"/" + text, 0o700, 0)
        case "attribute":
            return lambda text: libc.setxattr(path.encode(), b"user.shown", text, len(text), 0)
        case "bind":
            return lambda text, it=socket.socket(socket.AF_UNIX): it.bind(b"\0" + text)
        case "system":
            return lambda text: libc.system(b"echo '%b' >> %b" % (text, path.encode()))
        case "native_thread" | "handler":
            native.begin(raw_open(), 0 if kind == "native_thread" else 2)
            return native.tell
        case "blocked_write":
            native.begin(raw_open(f"{folder}/pipe"), 1)
            return native.tell
        case "map":
            return mmap.mmap(os.open(f"{folder}/map", os.O_RDWR), 0).write
        case "native_map":
            libc.mmap.restype = ctypes.c_void_p
            page = libc.mmap(None, 4096, 3, mmap.MAP_SHARED, libc.open(f"{folder}/map".encode(), os.O_RDWR), 0)
            return lambda text: ctypes.memmove(page, text, len(text))
        case "late_map":
            return lambda text: mmap.mmap(os.open(f"{folder}/map", os.O_RDWR), 0).write(text)
        case "childs_memory":
            shared = multiprocessing.RawArray("c", 64)
            multiprocessing.get_context("fork").Process(target=relay, args=(lambda: shared.value, path)).start()
            return lambda text: setattr(shared, "value", text)
        case "childs_pipe":
            return raw_writer(os.dup(subprocess.Popen(["sh", "-c", f"cat >> {path}"], stdin=-1).stdin.fileno()))
        case "fork":
            return lambda text: os.fork() or (raw_writer(raw_open())(text), os._exit(0))
        case "log_queue":
            listener = logging.handlers.QueueListener(records := queue.Queue(), logging.FileHandler(path))
            listener.start()
            return lambda text: (records.put(logging.makeLogRecord({"msg": text})), listener.stop())
    return None


CHANNELS = (
    "append raw_file raw_socket socket raw_mkdir attribute bind system native_thread handler blocked_write map "
    "native_map late_map childs_memory childs_pipe fork log_queue"
).split()


class Subject:
    """Each way to run returns when it got its value."""

    def prepare(self, name, folder, port, start):
        self.show = open_channel(name.partition(".")[2], folder, port)
        self.drawn = draw.options(**on(ray.get_runtime_context().get_node_id())).remote(name, start)
        Path(folder, "ready").touch()

    def fetch(self):
        return ray.get(self.drawn), time.time()

    def plain(self):
        text, at = self.fetch()
        self.show(text)
        time.sleep(0.2)
        return at

    def thread_shows(self):
        texts = queue.SimpleQueue()
        (thread := threading.Thread(target=lambda: self.show(texts.get()))).start()
        text, at = self.fetch()
        texts.put(text)
        thread.join()
        time.sleep(0.2)
        return at

    def thread_gets(self):
        with ThreadPoolExecutor(1) as pool:
            text, at = pool.submit(self.fetch).result()
        self.show(text)
        time.sleep(0.2)
        return at

    async def awaiting(self):
        text, at = await self.drawn, time.time()
        asyncio.get_running_loop().call_soon(self.show, text)
        await asyncio.sleep(0.2)
        return at

    def loop(self):
        return asyncio.run(self.awaiting())


def in_task(way, *arguments):
    (subject := Subject()).prepare(*arguments)
    return getattr(subject, way)()


def submit(runner, node, *arguments):
    if runner in ("plain", "thread_shows", "thread_gets", "loop"):
        return ray.remote(in_task).options(**on(node)).remote(runner, *arguments)
    methods = {it: what for it, what in vars(Subject).items() if callable(what)}
    if runner != "async":
        del methods["awaiting"]
    options = on(node) | ({"max_concurrency": 3} if runner == "threaded" else {})
    actor = ray.remote(type("Actor", (), methods)).options(**options).remote()
    method = actor.awaiting if runner == "async" else actor.plain
    return (
        ray.remote(lambda _, them: ray.get(them[0].remote()))
        .options(**on(node))
        .remote(actor.prepare.remote(*arguments), [method])
    )


RUNNERS = "plain thread_shows thread_gets loop actor threaded async".split()


@ray.remote(num_cpus=0)
def read_when_there(path):
    with ray.unrecorded(saves=False):
        return until(lambda: os.path.exists(path) and Path(path).read_text(), 100)


def look(folders, sources):
    seen = Path("/proc/net/unix").read_bytes()
    for folder in folders:
        seen += b"".join([*os.listdir(os.fsencode(folder)), *(Path(folder, it).read_bytes() for it in ("file", "map"))])
        with contextlib.suppress(OSError):
            seen += os.getxattr(f"{folder}/file", "user.shown")
    for source in sources:
        with contextlib.suppress(OSError):
            while piece := os.read(source, 1 << 20):
                seen += piece.replace(b"\0", b"")
    return {name.decode(): int(drawn_ns) / 1e9 for name, drawn_ns in SHOWN.findall(seen)}


def play(names, node, others, listener):
    """Returns those that were seen early, those that ran ahead, and those that were never seen."""
    start = [read_when_there.remote(start_path := tempfile.mktemp(dir=DIR))]
    folders, pipes, refs, links = [], [], [], []
    for name in names:
        folders.append(folder := tempfile.mkdtemp(dir=DIR))
        Path(folder, "file").touch(), Path(folder, "map").write_bytes(bytes(4096)), os.mkfifo(f"{folder}/pipe")
        pipes.append(os.open(f"{folder}/pipe", os.O_RDWR | os.O_NONBLOCK))
        refs.append(submit(name.partition(".")[0], node, name, folder, listener.getsockname()[1], start))
    until(lambda: all(Path(it, "ready").exists() for it in folders), 40)
    with contextlib.suppress(BlockingIOError):
        while True:
            links.append(listener.accept()[0].detach())
            os.set_blocking(links[-1], False)
    Path(start_path).write_text(str(start_s := time.time() + 2.5))
    time.sleep(max(0, start_s - LEAD_S - time.time()))
    for other in others:
        other.suspend()
    time.sleep(0.05)
    frozen_s, early = time.time(), {}
    while time.time() < frozen_s + FROZEN_S:
        early |= look(folders, links + pipes * (time.time() > frozen_s + FROZEN_S * 0.8))
        time.sleep(0.02)
    thawed_s, seen = time.time(), dict(early)
    for other in others:
        other.resume()
    until(lambda: seen.update(look(folders, links + pipes)) or set(names) <= seen.keys(), 15)
    ahead = []
    for name, ref in zip(names, refs, strict=True):
        try:
            ahead += [name] * (frozen_s < get(ref, 20) < thawed_s)
        except Exception as error:
            print(name, "raised", str(error)[-200:])
    return [name for name, drawn_s in early.items() if drawn_s > frozen_s], ahead, sorted(set(names) - seen.keys())


def main():
    start(3, 2)
    Path(DIR, "native.c").write_text(NATIVE)
    subprocess.run(["cc", "-shared", "-fPIC", "-pthread", f"{DIR}/native.c", "-o", f"{DIR}/native.so"], check=True)
    node = ray.get_runtime_context().get_node_id()
    others = [psutil.Process(pid) for it, pid in harness._pids.items() if it != node]
    listener = socket.create_server(("127.0.0.1", 0), backlog=100)
    listener.setblocking(False)
    runners, channels = ([it for it in known if it in sys.argv] or known for known in (RUNNERS, CHANNELS))
    names = [f"{runner}.{channel}" for runner, channel in itertools.product(runners, channels)]
    rounds = [play(names[first : first + AT_ONCE], node, others, listener) for first in range(0, len(names), AT_ONCE)]
    early, ahead, unseen = (sum(each, []) for each in zip(*rounds, strict=True))
    print(f"{len(ahead)} of {len(names)} ran ahead: {ahead}. Never seen: {unseen}")
    return differs(early, [])


run(main)
