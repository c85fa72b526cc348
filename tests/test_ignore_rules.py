"""A `working_dir` has the files that Git would."""

import itertools
import os
import random
import re
import subprocess

import pytest

from upwell._core import archives

NAMES = "a", "b.txt", "ab", "a b", "[a]", "#a", "!a", "é", "a-", "a "
PIECES = [
    *"ab*?/ -!#\\",
    "**",
    "/",
    "**/",
    "/**",
    ".txt",
    "[a-c]",
    "[!a]",
    "[]a]",
    "[[:alpha:]]",
    "[",
    "\\[",
    "[b-a]",
    "é",
]
KNOWN = [
    {"": "a/**\n!a/ab"},
    {"": "a/\n!a/ab"},
    {"": "*\n!*/\n!*.txt"},
    {"": "*.txt", "a": "!b.txt"},
    {"": "ab\\\n\\#a\n\\!a\na\\ \nb.txt  "},
    {"": "\ufeffa/**/\r\n/ab\r\n"},
]


@pytest.fixture
def tree(tmp_path):
    for parts in itertools.chain(*(itertools.product(("a", "a b"), repeat=depth) for depth in range(3))):
        (folder := tmp_path.joinpath(*parts)).mkdir(exist_ok=True)
        for name in NAMES if len(parts) == 2 else set(NAMES) - {"a", "a b"}:
            (folder / name).touch()
    subprocess.run(["git", "init", "--quiet", tmp_path], check=True)
    return tmp_path


def packed(tree, excludes=()):
    return {str(it.relative_to(tree)) for it in archives.entries_of(tree, excludes) if it.is_file()}


def drawn(generator):
    def line():
        glob = "".join(generator.choices(PIECES, k=generator.randint(1, 4)))
        glob = re.sub(r"^([^*?[\\]*[^*?[\\/])\*+", r"\1*", glob)  # Git reads `a**/` against its own manual.
        return "!" * (generator.random() < 0.3) + glob

    return {folder: "\n".join(line() for _ in range(generator.randint(1, 6))) for folder in ("", "a")}


def test_the_same_files_as_git(tree):
    generator = random.Random(0)
    for files in [*KNOWN, *(drawn(generator) for _ in range(int(os.environ.get("IGNORE_CASES", 300))))]:
        for folder in "", "a":
            (tree / folder / ".gitignore").write_bytes(files.get(folder, "").encode())
        listed = subprocess.check_output(
            ["git", "ls-files", "-z", "-o", "--exclude-per-directory=.gitignore"], cwd=tree
        )
        assert packed(tree) == set(os.fsdecode(listed).split("\0")[:-1]), files


def test_no_kind_of_rule_keeps_what_another_leaves_out(tree):
    (tree / ".gitignore").write_text("b.txt\n!ab\n!a-")
    (tree / ".rayignore").write_text("ab\n!b.txt")
    assert not {"b.txt", "ab", "a-"} & packed(tree, ("a-",))
    assert {it for it in packed(tree, ("a/**", "!a/a-")) if it.startswith("a/")} == {"a/a-"}
