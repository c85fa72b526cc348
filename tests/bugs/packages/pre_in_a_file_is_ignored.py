# Bug G7142: fixed.
"""A requirements file has `--pre`, as one for a nightly build does. No fault. Seen: version 1.0. Right: 2.0rc1, as
pip installs from the same file. The control gives `--pre` in `pip_install_options`.
"""

from tools.lab_software import *


def main():
    start(1, 2)
    wheel("wheels", "legs", "1.0")
    wheel("wheels", "legs", "2.0rc1")
    write("requirements.txt", "--no-index\n--find-links wheels\n--pre\nlegs\n")
    return differs(
        version_in({"pip": {"packages": "requirements.txt", "pip_install_options": ["--pre"] * CONTROL}}), "2.0rc1"
    )


run(main)
