"""Carries frames between two new tap devices, late. Not every kernel has `netem`.

Its arguments name the devices. Each line of its input is a new delay, in seconds.
"""

import collections
import fcntl
import os
import select
import struct
import sys
import time

# From the kernel's if_tun.h.
TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x0002, 0x1000


def _tap(name: str) -> int:
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP | IFF_NO_PI))
    return tap


def main() -> None:
    near, far = map(_tap, sys.argv[1:])
    print(flush=True)
    delay_s = 0.0
    frames: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while True:
        wait_s = max(0, frames[0][0] - time.monotonic()) if frames else None
        for ready in select.select([0, near, far], [], [], wait_s)[0]:
            if ready:
                frames.append((time.monotonic() + delay_s, far if ready == near else near, os.read(ready, 1 << 16)))
            elif lines := os.read(0, 4096).split():
                delay_s = float(lines[-1])
            else:
                return
        while frames and frames[0][0] <= time.monotonic():
            os.write(*frames.popleft()[1:])


if __name__ == "__main__":
    main()
