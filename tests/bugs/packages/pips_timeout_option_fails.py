# Bug G7149: fixed.
"""`pip_install_options` has `--timeout` and `--retries`, as is usual with a slow mirror. No fault. Seen: uv's
"unexpected argument". So it is for `--default-timeout`, `--progress-bar off`, `--root-user-action`, `--use-pep517`
and `--ignore-installed`. Right: it installs. The control has only `--no-cache-dir`.
"""

from tools.lab_software import *


def main():
    start(1, 2)
    wheel("wheels", "legs", "1.0")
    options = ["--no-cache-dir", *["--timeout=120", "--retries=10"] * (not CONTROL)]
    return differs(
        version_in({"pip": {"packages": ["--no-index", "-f wheels", "legs"], "pip_install_options": options}}), "1.0"
    )


run(main)
