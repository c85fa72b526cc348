"""The `upwell` command."""

import os
import signal
import sys

from upwell import _launch, _native


def main() -> None:
    # Python's own handler only sets a flag, which nothing would look at while Rust runs.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if "--embedded" in sys.argv:  # Its script may have blocked the signal by which it is ended.
        signal.pthread_sigmask(signal.SIG_SETMASK, ())
    # A script is waiting for its embedded node, so there the time to start again matters more than the memory.
    if sys.argv[1:2] == ["node"] and "--embedded" not in sys.argv:
        lean = os.path.join(os.path.dirname(__file__), "_lean.py")
        os.execv(sys.executable, [sys.executable, "-S", lean, *sys.argv[1:]])
    sys.exit(_native.main(["upwell", *sys.argv[1:]], _launch.__file__))


if __name__ == "__main__":
    main()
