# Bug G7150: fixed.
"""The nodes' home folder is read-only, as on some clusters' compute nodes and in hardened pods. No fault. Seen:
"Failed to initialize cache". Right: it installs, as pip does without a cache. The control's home can be written.
"""

from tools.lab_software import *


def main():
    wheel("wheels", "legs", "1.0")
    os.environ["UPWELL_HOME"] = f"{ROOT}/upwell"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "rw" if CONTROL else "ro", "none", ROOT / "home"], check=True)
    start(1, 2)
    got = version_in({"pip": ["--no-index", "-f wheels", "legs"]})
    subprocess.run(["umount", "-l", ROOT / "home"])
    return differs(got, "1.0")


run(main)
