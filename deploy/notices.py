"""Checks the licences of all that Upwell depends on against deny.toml, and keeps THIRD-PARTY-NOTICES true.

Run it with --write after a change to the dependencies.
"""

import json
import re
import subprocess
import sys
from collections import defaultdict
from importlib import metadata
from pathlib import Path

from license_expression import LicenseSymbol, LicenseWithExceptionSymbol, Licensing
from packaging.requirements import Requirement

if sys.version_info >= (3, 11):
    import tomllib
else:
    import tomli as tomllib

ROOT = Path(__file__).parent.parent
NOTICES = ROOT / "THIRD-PARTY-NOTICES"
CONFIG = tomllib.loads((ROOT / "deny.toml").read_text())
# For Python packages that give only a classifier or a name.
SPDX = {"BSD License": "BSD-3-Clause", "MIT License": "MIT", "Mozilla Public License 2.0 (MPL 2.0)": "MPL-2.0"}
PREFACE = """\
Upwell's wheel has these works of others compiled into it, all unchanged. Cargo.lock gives the version of each crate,
and its source is on crates.io under its name. This file is written by deploy/notices.py.

The following are used under the Apache License 2.0, whose text is in LICENSE. So is Rust's standard library.
"""


def permits(expression: str, licences: list[str]) -> bool:
    """Whether one can comply with an SPDX expression by keeping to these licences only."""
    spdx = Licensing()

    def holds(term) -> bool:
        if isinstance(term, LicenseSymbol | LicenseWithExceptionSymbol):
            return str(term).removesuffix("+") in licences
        return (all if isinstance(term, spdx.AND) else any)(map(holds, term.args))

    return bool(expression) and holds(spdx.parse(expression.replace("/", " OR ")))


def cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments, "--locked", "--quiet"], cwd=ROOT, text=True)


def crates() -> list[dict]:
    platforms = [f"--filter-platform={target}" for target in CONFIG["graph"]["targets"]]
    packages = json.loads(cargo("metadata", "--format-version=1", *platforms))["packages"]
    return sorted((package for package in packages if package["source"]), key=lambda package: package["name"])


def shipped(packages: list[dict]) -> list[dict]:
    targets = [f"--target={target}" for target in CONFIG["graph"]["targets"]]
    tree = cargo("tree", "--package=upwell-python", "--edges=normal,no-proc-macro", "--prefix=none", *targets)
    linked = set(re.findall(r"^(\S+) v(\S+)", tree, re.MULTILINE))
    return [package for package in packages if (package["name"], package["version"]) in linked]


def python_licences(requirements: list[str]) -> dict[str, str]:
    found = {}
    for requirement in map(Requirement, requirements):
        if requirement.marker is None or requirement.marker.evaluate({"extra": ""}):
            fields = metadata.metadata(requirement.name)
            classifiers = (line.rpartition(" :: ")[2] for line in fields.get_all("Classifier", []))
            classified = " AND ".join(SPDX[name] for name in classifiers if name in SPDX)
            found[requirement.name] = fields.get("License-Expression", classified)
            found |= python_licences(fields.get_all("Requires-Dist", []))
    return found


def notices(packages: list[dict]) -> str:
    under_apache, by_text = [], defaultdict(list)
    by_text[(ROOT / "crates/watch/web/uplot/LICENSE").read_text().strip()].append("uPlot")
    for package in packages:
        is_apache = permits(package["license"], ["Apache-2.0"])
        under_apache += [package["name"]] if is_apache else []
        names = re.compile("NOTICE" if is_apache else "NOTICE|LICEN[CS]E|COPYING", re.IGNORECASE)
        # A project that publishes several crates may put the text in only one of them.
        kin = [other for other in packages if other["repository"] == package["repository"]]
        files = (file for other in kin for file in Path(other["manifest_path"]).parent.rglob("*"))
        texts = {file.read_text().strip() for file in files if file.is_file() and names.match(file.name)}
        # Zstandard's own sources offer the GPL as well, and we take its other licence.
        texts = {text for text in texts if not text.startswith("GNU GENERAL PUBLIC LICENSE")}
        if not texts and not is_apache:
            sys.exit(f"{package['name']} comes without the text of its licence.")
        for text in sorted(texts):
            by_text[text].append(package["name"])
    sections = [f"{'=' * 80}\n{', '.join(names)}\n{'=' * 80}\n\n{text}\n" for text, names in by_text.items()]
    return "\n".join([PREFACE, *dict.fromkeys(under_apache), "", *sections])


def main() -> None:
    packages = crates()
    licences = [(package["name"], package["license"] or "") for package in packages]
    licences += python_licences(tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]).items()
    if refused := [entry for entry in licences if not permits(entry[1], CONFIG["licenses"]["allow"])]:
        sys.exit(f"deny.toml does not allow the licences of {refused}.")
    text = notices(shipped(packages))
    if "--write" in sys.argv:
        NOTICES.write_text(text)
    elif NOTICES.read_text() != text:
        sys.exit(f"{NOTICES.name} is out of date. Run `.venv/bin/python deploy/notices.py --write`.")
    print(f"The licences of {len(licences)} dependencies are allowed.")


if __name__ == "__main__":
    main()
