# Bug G7147: fixed.
"""A lab's index has a self-signed certificate, and the nodes' pip is set up for it by `PIP_TRUSTED_HOST`. No fault.
Seen: "invalid peer certificate". So it is with `--trusted-host` in the requirements file. Right: it installs, as
with pip. The control gives the same option in `pip_install_options`.
"""

from tools.lab_software import *


def main():
    wheel("index/legs", "legs", "1.0")
    os.environ.update(PIP_INDEX_URL=index("index", tls=True), PIP_TRUSTED_HOST="127.0.0.1")
    start(1, 2)
    options = ["--trusted-host", "127.0.0.1"] * CONTROL
    return differs(version_in({"pip": {"packages": ["legs"], "pip_install_options": options}}), "1.0")


run(main)
