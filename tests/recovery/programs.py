"""Parts for programs that no engine could replay."""

import ctypes


def noise():
    """Entropy by way of C, which stands for GPU arithmetic and all else that the engine cannot see."""
    word = ctypes.c_uint64()
    ctypes.CDLL(None).getrandom(ctypes.byref(word), ctypes.sizeof(word), 0)
    return word.value
