"""Runs the `upwell` command without importing the package, which would be a third of an idle node's memory."""

import sys

if __name__ == "__main__":
    sys.path.append(sys.path.pop(0))  # Or our `types` would hide the standard library's.
    import signal

    import _launch  # type: ignore[import-not-found]
    import _native  # type: ignore[import-not-found]  # They lie beside this script.

    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_native.main(["upwell", *sys.argv[1:]], _launch.__file__))
