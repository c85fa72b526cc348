# Bug R7501: fixed.
"""WRONG, with no fault: cancelling a queued call interrupts the native wait of the call that is running. An actor's
call waits in C for a pipe, by `poll` with a timeout of 3 s, as a device's driver would. Another call, which is queued
behind it, is cancelled. The `poll` returns -1 with `EINTR` at once, and a `usleep` of 3 s ends after half a second.
Nobody had cancelled those calls. In the control nothing is cancelled, and both last 3 s and return 0.
"""

import ctypes
import os
import select
import struct
import time

from harness import CONTROL, get, ray, run, start


@ray.remote(num_cpus=0)
class Device:
    def wait(self, how):
        libc, began = ctypes.CDLL(None, use_errno=True), time.time()
        entry = ctypes.create_string_buffer(struct.pack("ihh", os.pipe()[0], select.POLLIN, 0))
        status = libc.poll(entry, 1, 3000) if how == "poll" else libc.usleep(3_000_000)
        return status, os.strerror(ctypes.get_errno()) if status else "", round(time.time() - began)

    def ping(self):
        pass


def main():
    start()
    device, got = Device.remote(), []
    for how in "poll", "usleep":
        get(device.ping.remote())
        running, queued = device.wait.remote(how), device.ping.remote()
        time.sleep(0.5)
        if not CONTROL:
            ray.cancel(queued)
        got.append(get(running))
    print(f"got {got}, expected (0, '', 3) twice")
    return got != [(0, "", 3)] * 2


run(main)
