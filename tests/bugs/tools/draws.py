"""For the code that runs on the cluster, which must not import the harness."""

import ctypes


def native_key():
    """Drawn from the kernel as a library in C or Rust does."""
    ctypes.CDLL(None).getrandom(buffer := ctypes.create_string_buffer(4), 4, 0)
    return buffer.raw.hex()
