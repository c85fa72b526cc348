"""The examples in the README and in docs/."""

import re
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parent.parent
PAGES = ["README.md", *sorted(str(path.relative_to(ROOT)) for path in ROOT.glob("docs/*.md"))]

_FENCE = re.compile(r'^(<!-- not run: [^\n]+ -->\n)?```(\w*)(?: title="(.+?)")?\n(.*?)^```$', re.MULTILINE | re.DOTALL)


class Example(NamedTuple):
    excuse: str
    language: str
    file_name: str
    text: str


def examples(page, language):
    found = map(Example._make, _FENCE.findall((ROOT / page).read_text()))
    return [example for example in found if example.language == language]


def commands(page):
    return [line for example in examples(page, "sh") for line in example.text.splitlines()]
