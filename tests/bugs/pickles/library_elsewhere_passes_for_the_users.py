# Bug K3505: fixed.
"""A library lies outside the interpreter's folder, as after `pip install --target`. One under a namespace package, as
PyTorch's `cuda.bindings` is, or with another name than its distribution's, passed for the user's code. Its actors then
had no pickles, and its calls were recorded as the user's are. It should be a library wherever it lies, and a file of
the user's beside it should not."""

import importlib

from harness import *
from tools.checkpoints import *

SOURCE = "_SOURCES = (it for it in range(9))\ndef scale(x):\n    return x if _SOURCES else 0\n"


@ray.remote(checkpoint="pickle_every_call")
class Learner:
    def update(self):
        import space.kernels
        import tensors

        return tensors.scale(space.kernels.scale(3))


@ray.remote
def authors():
    from upwell._worker.checkpoint.pickle.origins import is_users_module
    from upwell._worker.patching import sites, user_code

    modules = map(importlib.import_module, ["space.kernels", "tensors", "space.mine"])
    return [
        (is_users_module(it.__name__), sites.author_of(it.__file__).name, user_code.origins[it.__file__].name)
        for it in modules
    ]


def main():
    target, files = Path(new_scratch()), ["space/kernels/__init__.py", "tensors.py", "space/mine.py"]
    for file in *files, "some_kernels-1.0.dist-info/RECORD":
        (target / file).parent.mkdir(parents=True, exist_ok=True)
        (target / file).write_text(SOURCE if file in files else "".join(f"{it},,\n" for it in files[:2]))
    sys.path.insert(0, str(target))
    start()
    assert get((learner := Learner.remote()).update.remote()) == get(learner.update.remote()) == 3
    found = row_of("Learner")["restores_from"], get(authors.remote())
    return differs(found, ("pickle", [(False, "PACKAGE", "LIBRARY")] * 2 + [(True, "USER", "USER")]))


run(main)
