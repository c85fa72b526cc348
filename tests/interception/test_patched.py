"""`patched.txt` lists all that a worker puts something else in the place of. Run this file to write it again."""

import contextlib
import importlib
import re
import subprocess
import sys
import types
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
LIST = ROOT / "tests/interception/patched.txt"
HEADING = """\
# All that a worker replaces, on Python 3.11 with the tests' packages. tests/interception/test_patched.py writes it.
# It leaves out what only an actor's turns or a script replace, and what lies in built-in types: `datetime.now`,
# `FileIO`'s methods, `ndarray.tofile`, `id`, `hash`, plain objects' hashes and `repr`s, and the allocator's `free`.
"""
NATIVE = {
    "crates/recorder/src/nondeterminism/rebinding.rs": r'(?:stub!\(\s*\w+,\s+|replacement!\(|unchanged!\()c"(\w+)"',
    "crates/recorder/src/claims/detours.rs": r'divert\(c"(\w+)"',
    "crates/recorder/src/claims/brief_locks.rs": r'divert\(c"(\w+)"',
    "crates/recorder/src/traps.rs": r'c"(_exit)"',
}
VDSO = {"crates/interpose/src/x86_64/clocks.rs": r'b"(\w+)" =>', "crates/interpose/src/x86_64/vdso.rs": r'== b"(\w+)"'}


def is_engines(value, package):
    value = value.__func__ if type(value) in (staticmethod, classmethod) else value
    if type(value) is types.FunctionType:
        return value.__code__.co_filename.startswith(package)
    return str(getattr(type(value), "__module__", "")).startswith("upwell.")


def patched_in_python():
    """It makes a template of this process."""
    import upwell
    from upwell._worker import __main__ as template
    from upwell._worker.patching import import_hooks

    template.preload()
    for name in sorted(import_hooks._pending):
        with contextlib.suppress(ImportError):
            importlib.import_module(name)
    names = {}
    for module_name, module in sorted(sys.modules.items()):
        if module_name.split(".")[0] in ("upwell", "__main__", "__mp_main__") or not hasattr(module, "__dict__"):
            continue
        classes = (it for it in list(vars(module).values()) if issubclass(type(it), type))
        owners = {module_name: module} | {
            f"{module_name}.{it.__qualname__}": it for it in classes if vars(it).get("__module__") == module_name
        }
        for owner_name, owner in owners.items():
            for name, value in list(vars(owner).items()):
                if is_engines(value, upwell.__path__[0]) and not name.startswith(("__spec__", "__loader__")):
                    is_home = owner is not module or getattr(value, "__module__", None) == module_name
                    if is_home or id(value) not in names:  # Others have only imported it.
                        names[id(value) if owner is module else (owner_name, name)] = f"{owner_name}.{name}"
    return sorted(set(names.values()))


def found_in(sources):
    return sorted(
        {name for path, pattern in sources.items() for name in re.findall(pattern, (ROOT / path).read_text())}
    )


def listing():
    parts = {"C functions": found_in(NATIVE), "vDSO functions": found_in(VDSO), "Python names": patched_in_python()}
    return HEADING + "".join(f"\n# {title}: {len(names)}\n" + "\n".join(names) + "\n" for title, names in parts.items())


@pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="the standard library differs")
def test_the_list_is_of_just_what_is_patched(tmp_path):
    subprocess.run([sys.executable, __file__, tmp_path / "list"], check=True)
    assert (tmp_path / "list").read_text().splitlines() == LIST.read_text().splitlines()


if __name__ == "__main__":
    Path(sys.argv[1] if sys.argv[1:] else LIST).write_text(listing())
