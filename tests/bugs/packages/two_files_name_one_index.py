# Bug G7146: fixed.
"""`dev.txt` has `-r base.txt`, and both begin with the same `--index-url`, as files that pip-compile writes for a
private index do. No fault. Seen: "Multiple `--index-url` values provided", about a file of Upwell's own. Right: it
installs, as with pip. The control names the index once. These pass with pip and fail here too: `--no-binary a,b`,
`--only-binary a,b`, a requirement's own `--config-settings`, and a `-f` whose spaces are escaped.
"""

from tools.lab_software import *


def main():
    start(1, 2)
    wheel("index/legs", "legs", "1.0")
    wheel("index/arms", "arms", "1.0")
    head = f"--index-url {index('index')}\n"
    write("base.txt", head + "legs==1.0\n")
    write("dev.txt", head * (not CONTROL) + "-r base.txt\narms==1.0\n")
    return differs(version_in({"pip": "dev.txt"}), "1.0")


run(main)
