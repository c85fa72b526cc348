# Bug R1304: fixed.
"""A task with max_retries=0 appends a natively drawn key to a file, and later returns it. Its node dies in between. It
returned another key. Right: the same."""

from tools.submitting import *


@ray.remote(max_retries=0)
def register(path):
    key = native_key()
    with open(path, "a") as file:
        print(key, file=file)
    time.sleep(6)
    return key


def main():
    start()
    ref = register.remote(path := f"{DIR}/keys")
    until(lambda: lines_of(path))
    time.sleep(1)
    kill(node_of("tasks", "register"))
    try:
        result = get(ref)
    except ray.exceptions.RayError as error:
        result = repr(error)
    print("the result is", result, "and the file has", lines_of(path))
    return [result] != lines_of(path)


run(main)
