# Bug G7720: fixed.
"""ERROR, with no fault. A lab sends two private wheels in `py_modules`, and one needs the other. The need is now
given to pip, which looks for it in an index. It fails. So does a need that a folder in `py_modules` meets. Right:
the wheel that was sent is used, and no index is asked. In the control neither wheel needs anything.
"""

from tools.lab_software import *


def main():
    wheel("index/other", "other", "1.0")
    os.environ["PIP_INDEX_URL"] = index("index")
    start(1, 2)
    legs = wheel("dist", "legs", "1.0")
    walker = wheel("dist", "walker", "1.0", "import legs", needs=[] if CONTROL else ["legs"])
    write("src/arms/__init__.py", "VERSION = '1.0'")
    thrower = wheel("dist", "thrower", "1.0", "import arms", needs=[] if CONTROL else ["arms"])
    return any(
        [
            differs(version_in({"py_modules": [str(walker), str(legs)]}, "walker"), "1.0"),
            differs(version_in({"py_modules": [str(thrower), "src/arms"]}, "thrower"), "1.0"),
        ]
    )


run(main)
