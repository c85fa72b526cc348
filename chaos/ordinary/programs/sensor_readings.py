"""A filter asks a sensor over TCP for each reading, and a task fetches calibrations over HTTP. Neither repeats."""

import http.server
import os
import socket
import socketserver
import threading
import time
import urllib.request

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Filter:
    def __init__(self, address):
        self.address, self.readings = address, []

    def update(self):
        with socket.create_connection(self.address) as sensor:
            self.readings.append(sensor.makefile().readline())
        return self.readings[-1]

    def history(self):
        return self.readings


@ray.remote
def calibrate(log, estimator, url):
    seen = []
    for _ in range(120):
        with urllib.request.urlopen(url) as answer:
            seen.append((answer.read(), ray.get(estimator.update.remote())))
        ray.get(log.add.remote(seen[-1]))
        time.sleep(0.1)
    return seen


class Sensor(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(os.urandom(4).hex().encode() + b"\n")


class Calibrations(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(os.urandom(4))

    def log_message(self, *_):
        pass


def serve(handler):
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address


def main(trial):
    log, estimator = Ledger.remote(), Filter.remote(serve(Sensor))
    work = calibrate.remote(log, estimator, f"http://127.0.0.1:{serve(Calibrations)[1]}/")
    seen = trial.finish(work, log.size, node_of("calibrate"), worker_of("Filter"))
    same("calibrations", trial.get(log.read.remote()), seen)
    same("readings", trial.get(estimator.history.remote()), [reading for _, reading in seen])


if __name__ == "__main__":
    run(main)
