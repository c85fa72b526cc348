"""Another Python runs this as a script, and says what it is. It is alone in its folder, which that searches first."""

import importlib.util
import json
import sys

if __name__ == "__main__":
    engine = importlib.import_module("upwell").__version__ if importlib.util.find_spec("upwell") else None
    print(sys.argv[1] + json.dumps(["{}.{}".format(*sys.version_info), sys.prefix, sys.path[1:], engine]))
