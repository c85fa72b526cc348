# Bug K1522: fixed.
"""An actor reads datagrams from a multicast group, and its node dies between calls. It heard none that were sent
afterwards."""

from tools.shared_folder import *
import socket

GROUP, LOOPBACK = ("239.1.2.3", 7900), socket.inet_aton("127.0.0.1")


@ray.remote
class Sensor:
    def __init__(self):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("", GROUP[1]))
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(GROUP[0]) + LOOPBACK)
        self.socket.settimeout(5)

    def ping(self):
        pass

    def read(self):
        return self.socket.recv(100).decode()


def main():
    _, doomed, _ = cluster()
    sensor, sender, readings = on(doomed, Sensor).remote(), socket.socket(type=socket.SOCK_DGRAM), []
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, LOOPBACK)
    for reading in "abc":
        if reading == "c":
            kill(doomed)
        answer(sensor.ping.remote())
        sender.sendto(reading.encode(), GROUP)
        readings.append(answer(sensor.read.remote()))
    return differs(readings, list("abc"))


run(main)
