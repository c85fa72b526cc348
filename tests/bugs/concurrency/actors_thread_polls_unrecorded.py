# Bug R83: fixed.
"""An actor's thread waits for a device inside `unrecorded`, by looking and sleeping. Its replay finds the device
ready and does not sleep, so it goes on too early, and the actor dies."""

import threading

from tools.tallies import *


@ray.remote
class Gripper:
    def __init__(self):
        self.events, self.lock = [], threading.Lock()

    def begin(self, device):
        self.thread = threading.Thread(target=self.connect, args=[device])
        self.thread.start()

    def join(self):
        self.thread.join()

    def connect(self, device):
        self.note("connecting")
        with ray.unrecorded():
            while not os.path.exists(device):
                time.sleep(0.02)
        self.note("connected")

    def note(self, event):
        with self.lock:
            self.events.append(event)
            return list(self.events), os.getpid()


def main():
    start(1)
    gripper, device = Gripper.remote(), Path(DIR, "device")
    gripper.begin.remote(device)
    for number in range(5):
        time.sleep(0.1)
        get(gripper.note.remote(number))
    device.touch()
    get(gripper.join.remote())
    before, worker = get(gripper.note.remote("before"))
    if not CONTROL:
        os.kill(worker, signal.SIGKILL)
    return differs(get(gripper.note.remote("after"))[0], [*before, "after"])


run(main)
