# Bug G7148: fixed.
"""The nodes' image names an extra index that they cannot reach, as a vendor's image does in a closed network. The
main one has all. No fault. Seen: "Failed to fetch", for every package. Right: it installs, as pip does after a
warning. The control has no extra index.
"""

from tools.lab_software import *


def main():
    wheel("index/legs", "legs", "1.0")
    os.environ.update(PIP_INDEX_URL=index("index"), PIP_EXTRA_INDEX_URL="" if CONTROL else "http://127.0.0.1:9/")
    start(1, 2)
    return differs(version_in({"pip": ["legs"]}), "1.0")


run(main)
