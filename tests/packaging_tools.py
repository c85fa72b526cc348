"""An index of packages that a test makes itself, and machines that share no folder of environments."""

import base64
import hashlib
import http.server
import io
import json
import os
import signal
import subprocess
import tarfile
import textwrap
import threading
import time
import zipfile
from pathlib import Path

from support import UPWELL, run_upwell, until

BACKEND = """
import os, subprocess, sys, sysconfig, zipfile

def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    with open("native.c", "w") as source:  # As with most compilers' output, no two builds are alike.
        source.write(f"long stamp(void) {{ return {int.from_bytes(os.urandom(6), 'big')}; }}")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "native.so", "native.c"], check=True)
    with zipfile.ZipFile(os.path.join(wheel_directory, name := "NAME-1.0-py3-none-any.whl"), "w") as wheel:
        wheel.write("native.so", "NAME/native.so")
        wheel.write("module.py", "NAME/__init__.py")
        wheel.writestr("NAME-1.0.dist-info/METADATA", "Metadata-Version: 2.1\\nName: NAME\\nVersion: 1.0\\n")
        wheel.writestr("NAME-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\\nRoot-Is-Purelib: true\\nTag: py3-none-any\\n")
        names = [*wheel.namelist(), "NAME-1.0.dist-info/RECORD"]
        wheel.writestr(names[-1], "".join(f"{it},,\\n" for it in names))
    return name
"""
MODULE = """
import ctypes, os
library = ctypes.CDLL(os.path.join(os.path.dirname(__file__), "native.so"))
library.stamp.restype = ctypes.c_long
VERSION = "1.0"
"""


def make_wheel(folder, name, version, needs=(), files=None):
    """Its module has `VERSION`, its `late` has the same, and its command prints it."""
    info = f"{name}-{version}.dist-info"
    metadata = [
        "Metadata-Version: 2.1",
        f"Name: {name}",
        f"Version: {version}",
        *(f"Requires-Dist: {it}" for it in needs),
    ]
    files = {
        f"{name}/__init__.py": f"VERSION = {version!r}\ndef main(): print(VERSION)\n",
        f"{name}/late.py": f"VERSION = {version!r}\n",
        f"{info}/METADATA": "".join(f"{line}\n" for line in metadata),
        f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        f"{info}/entry_points.txt": f"[console_scripts]\n{name} = {name}:main\n",
    } | (files or {})
    folder.mkdir(parents=True, exist_ok=True)
    with zipfile.ZipFile(path := folder / f"{name}-{version}-py3-none-any.whl", "w") as wheel:
        record = ""
        for file, text in files.items():
            wheel.writestr(file, text)
            digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=").decode()
            record += f"{file},sha256={digest},{len(text)}\n"
        wheel.writestr(f"{info}/RECORD", f"{record}{info}/RECORD,,\n")
    return path


def sources_of(name, backend=BACKEND):
    """Of a project that compiles a library."""
    settings = '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
    return {
        "pyproject.toml": settings,
        "backend.py": textwrap.dedent(backend).replace("NAME", name),
        "module.py": MODULE,
    }


def make_sdist(folder, name, backend=BACKEND):
    with tarfile.open(folder / f"{name}-1.0.tar.gz", "w:gz") as archive:
        for file, text in sources_of(name, backend).items():
            member = tarfile.TarInfo(f"{name}-1.0/{file}")
            member.size, member.mtime = len(text), time.time()
            archive.addfile(member, io.BytesIO(text.encode()))


class Index(http.server.ThreadingHTTPServer):
    """Serves a folder, on loopback. While `is_open` is clear, whoever asks for anything waits."""

    request_queue_size = 256  # uv opens 50 connections at once, and one that is dropped waits a second.

    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), _Handler)
        folder.mkdir()
        self.folder, self.url = folder, f"http://127.0.0.1:{self.server_port}/simple"
        self.asked, self.is_open = [], threading.Event()
        self.is_open.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def add(self, *args, **keywords):
        return make_wheel(self.folder, *args, **keywords)

    def handle_error(self, *_):
        """A client has been killed."""

    def close(self):
        self.is_open.set()
        self.shutdown()
        self.server_close()


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.asked.append(self.path)
        self.server.is_open.wait()
        _, kind, name, *_ = self.path.split("/")
        found = sorted(self.server.folder.glob(f"{name}-*" if kind == "simple" else name))
        if not found:
            return self.send_error(404)
        links = "".join(f'<a href="/files/{it.name}">{it.name}</a>' for it in found)
        body = links.encode() if kind == "simple" else found[0].read_bytes()
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


class Machines:
    """Nodes 1 to 3, each with a /var/tmp of its own, and uv's cache in that."""

    NUMBERS = 1, 2, 3

    def __init__(self, folder, cpus=2):
        network = "127.{}.{}".format(*(20 + it % 200 for it in os.urandom(2)))
        self.folder, self._cpus, self._nodes = folder, cpus, {}
        self._endpoints = {number: f"{network}.{number}:7800" for number in self.NUMBERS}
        self.address = ",".join(self._endpoints.values())
        self.key = folder / "key"

    def up(self):
        for number in self.NUMBERS:
            self._start(number)
            until(self.key.exists)
        until(lambda: self.run("status").stdout.count("ready") == len(self.NUMBERS))

    def _start(self, number):
        (disk := self.folder / f"disk{number}").mkdir(exist_ok=True)
        flags = [f"--dir={self.folder}/node{number}", f"--listen={self._endpoints[number]}", f"--cpus={self._cpus}"]
        flags += [f"--machine={number}", f"--id={self.id(number)}", f"--key-file={self.key}"]
        flags += [f"--join={self.address}"] * (number > 1)
        alone = [
            "unshare",
            "-rm" if os.geteuid() else "-m",
            "sh",
            "-c",
            'mount --bind "$0" /var/tmp && exec "$@"',
            disk,
        ]
        variables = os.environ | {"UV_CACHE_DIR": "/var/tmp/uv"}
        self._nodes[number] = subprocess.Popen([*alone, *UPWELL, "node", *flags], env=variables, cwd="/")

    @staticmethod
    def id(number):
        return f"{number:08}"

    def run(self, verb, *flags, **options):
        return run_upwell(verb, "--address", self.address, *flags, **options)

    def listed(self, things):
        return json.loads(self.run("list", things, "--json").stdout)

    def shelf(self, number):
        """All that the machine has of environments, whole or not."""
        return sorted(Path(self.folder / f"disk{number}").glob("upwell-environments-*/*"))

    def kill(self, *numbers):
        for number in numbers or self.NUMBERS:
            self._nodes[number].send_signal(signal.SIGKILL)
            self._nodes[number].wait()

    def restart(self, number):
        self._start(number)
        until(lambda: self.run("status").stdout.count("ready") == len(self.NUMBERS))
