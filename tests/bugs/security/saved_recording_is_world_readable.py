# Bug X8: fixed.
"""A recording holds a task's arguments, "secrets included, and only its owner can read it". But `upwell replay
--save FILE` writes it for all to read. Another user should not get the password from it."""

import re

from tools.strangers import *


@ray.remote
def upload(password):
    raise ConnectionError("the server is down")


def main():
    start(1, 1)
    try:
        get(upload.remote("swordfish"))
    except ConnectionError as error:
        (name,) = re.findall(r"upwell replay (\w+)", str(error))
    saved = SHARED / "failure.bin"
    assert command("replay", name, "--dir", DIR, "--save", saved)[0] == 0
    path = next(Path(DIR).rglob(f"{name}*"), Path(DIR, "none")) if CONTROL else saved
    found = as_stranger(lambda: b"swordfish" in path.read_bytes())
    print(f"the other user found the password: {found}; expected PermissionError")
    return found is True


run(main)
