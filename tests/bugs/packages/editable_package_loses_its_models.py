# Bug G7145: fixed.
"""A requirements file has `-e ./robots`, a package with MuJoCo models beside its code. As it has only ever been
installed so, its build does not list them. No fault. Seen: `FileNotFoundError` for the model. Right: it is read, as
after `pip install -r`. The control's build lists the model.
"""

from tools.lab_software import *

# Like setuptools, it packs only Python files unless it is told of others. It needs nothing from an index.
BACKEND = """
    import pathlib, zipfile

    def _wheel(folder, files):
        info = "robots-0.1.dist-info"
        files[f"{info}/METADATA"] = "Metadata-Version: 2.1\\nName: robots\\nVersion: 0.1\\n"
        files[f"{info}/WHEEL"] = "Wheel-Version: 1.0\\nRoot-Is-Purelib: true\\nTag: py3-none-any\\n"
        files[f"{info}/RECORD"] = "".join(f"{it},,\\n" for it in [*files, f"{info}/RECORD"])
        with zipfile.ZipFile(f"{folder}/robots-0.1-py3-none-any.whl", "w") as archive:
            for name, text in files.items():
                archive.writestr(name, text)
        return "robots-0.1-py3-none-any.whl"

    def build_wheel(folder, config_settings=None, metadata_directory=None):
        files = pathlib.Path("src/robots").glob("LISTED")
        return _wheel(folder, {str(it.relative_to("src")): it.read_text() for it in files})

    def build_editable(folder, config_settings=None, metadata_directory=None):
        return _wheel(folder, {"robots.pth": str(pathlib.Path("src").absolute())})
"""


def main():
    up(1, 2)
    write("robots/backend.py", BACKEND.replace("LISTED", "*.*" if CONTROL else "*.py"))
    write("robots/pyproject.toml", '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n')
    write("robots/src/robots/__init__.py", "import pathlib\nMODEL = pathlib.Path(__file__).with_name('hopper.xml')\n")
    write("robots/src/robots/hopper.xml", "<mujoco/>")
    write("requirements.txt", "--no-index\n-e ./robots\n")
    write("train.py", "from robots import MODEL\nprint(MODEL.read_text())\n")
    return differs(last_line("submit", "--wait", "--pip", "requirements.txt", "train.py"), "<mujoco/>")


run(main)
