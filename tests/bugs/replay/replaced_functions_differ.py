# Bug R1115: fixed.
"""B3, D31. With no fault, pieces of correct Python differ in a task: the exact class of a SQLite connection and
whether `os.execve` takes a descriptor. Right: each does as in plain Python."""

from tools.in_work import *

import sqlite3


def exact_class():
    return type(sqlite3.connect(":memory:")) is sqlite3.Connection


def takes_descriptor():
    return os.execve in os.supports_fd


def main():
    start(1)
    pieces = exact_class, takes_descriptor
    return differs([in_task(piece) for piece in pieces], [piece() for piece in pieces])


run(main)
