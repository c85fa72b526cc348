"""The `upwell` command."""

import signal
import sys

from upwell import _native


def main() -> None:
    # Python's own handler only sets a flag, which nothing would look at while Rust runs.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_native.main(["upwell", *sys.argv[1:]]))


if __name__ == "__main__":
    main()
