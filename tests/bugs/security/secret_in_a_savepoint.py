# Bug X97: fixed.
"""A short task draws a key under `unrecorded`, has a C library draw a nonce, and makes a call. It is saved for the
nonce, and so the key is on the cluster's disks. It should be on none."""

from harness import *

import _ssl


@ray.remote
def count_copies(flipped):
    pieces = [bytes(byte ^ 1 for byte in flipped[at : at + 32]) for at in range(0, len(flipped), 1 << 14)]
    with ray.unrecorded():
        contents = subprocess.run(["find", DIR, "-type", "f", "-exec", "cat", "{}", "+"], capture_output=True).stdout
    return max(map(contents.count, pieces))


@ray.remote
def sign_in():
    with ray.unrecorded():
        key = os.urandom(1 << 17)  # An image is compressed, but none of these bytes can be.
    ray.get(ray.remote(len).remote(_ssl.RAND_bytes(8)))
    return ray.get(count_copies.remote(bytes(byte ^ 1 for byte in key)))


def main():
    start()
    return differs(get(sign_in.remote()), 0)


run(main)
