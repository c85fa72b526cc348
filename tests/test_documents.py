"""The documents' examples work. Those that need Slurm are run by deployment/test_slurm.py."""

import functools
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from documents import PAGES, ROOT, Example, commands, examples
from support import UPWELL, LocalCluster
from test_bugs import program_paths

# The commands of other pages are benchmarks, or stand for a user's own files and machines.
WALKTHROUGHS = ["docs/tutorial.md", "docs/from-ray.md", "docs/operating.md"]
pytestmark = pytest.mark.alone  # The examples use the default ports.


@pytest.fixture
def run(tmp_path):
    """Runs a program as a new user would, in an empty home."""

    def run(interpreter, blocks):
        (tmp_path / "example").write_text("\n".join(block.text for block in blocks if not block.excuse))
        variables = {"HOME": str(tmp_path), "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        subprocess.run([*interpreter, "example"], cwd=tmp_path, env=variables, check=True)

    yield run
    for settings in tmp_path.rglob("cluster.json"):
        LocalCluster(settings.parent).down()


@functools.cache
def help_of(verb):
    return subprocess.check_output([*UPWELL, verb, "--help"], text=True)


@pytest.mark.parametrize("page", [page for page in PAGES if any(not it.file_name for it in examples(page, "python"))])
def test_the_python_of_a_page_runs_from_top_to_bottom(page, run):
    run([sys.executable], [example for example in examples(page, "python") if not example.file_name])


@pytest.mark.parametrize("page", WALKTHROUGHS)
def test_the_commands_of_a_walkthrough_run_with_its_files(page, run, tmp_path):
    for example in examples(page, "python"):
        if example.file_name:
            (tmp_path / example.file_name).write_text(example.text)
    run(["sh", "-eux"], examples(page, "sh"))


def test_the_readmes_local_commands_run_its_example(run, tmp_path):
    (tmp_path / "train.py").write_text(examples("README.md", "python")[0].text)
    local = [line for line in commands("README.md") if re.match(r"upwell (run|up|submit) ", line)]
    run(["sh", "-eux"], [Example("", "sh", "", "\n".join(local))])


@pytest.mark.parametrize("page", [page for page in PAGES if commands(page)])
def test_every_verb_flag_and_target_that_a_page_shows_exists(page):
    for line in commands(page):
        # What follows a script's name is the script's.
        line = re.split(r" #|\.py\b|\|", line)[0]
        if use := re.search(r"(?:^|(?<!--tag) |/)upwell ([a-z-]+)(.*)", line):
            assert set(re.findall(r"--[a-z-]+", use[2])) <= set(re.findall(r"--[a-z-]+", help_of(use[1]))), line
        if use := re.match(r"make ([a-z-]+)", line):
            assert f"\n{use[1]}:" in (ROOT / "Makefile").read_text(), line


def test_the_messages_that_troubleshooting_lists_are_in_the_source():
    files = [*ROOT.glob("python/upwell/**/*.py"), *ROOT.glob("crates/*/src/**/*.rs")]
    continued_string = r'\\\n\s*|"\n\s*f?"'
    source = "".join(re.sub(continued_string, "", file.read_text()) for file in files)
    cells = re.findall(r"^\| (`.*?`) \|", (ROOT / "docs/troubleshooting.md").read_text(), re.MULTILINE)
    phrases = [part.strip() for cell in cells for message in re.findall("`(.*?)`", cell) for part in message.split("…")]
    assert phrases
    assert [phrase for phrase in phrases if phrase not in source] == []


def test_every_open_bug_is_a_known_issue_and_every_bug_is_in_the_journal():
    programs = program_paths()
    headings = [re.match(r"# Bug (\w+): (\w+)", program.read_text()).groups() for program in programs]
    issues = (ROOT / "docs/known-issues.md").read_text()
    shown = {bug for cell in re.findall(r"^\| (\w\d.*?) \|", issues, re.MULTILINE) for bug in cell.split(", ")}
    assert {bug for bug in shown if not bug.endswith("*")} == {bug for bug, state in headings if state == "open"}
    summary = (ROOT / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    assert set(re.findall(r"\b[A-Z]\d+\b", summary)) == {bug.rstrip("*") for bug in shown}
    index = (ROOT / "journal/README.md").read_text()
    stories = [path.name for path in ROOT.glob("journal/bugs/*.md")]
    assert [name for name in stories if f"(bugs/{name})" not in index] == []
    assert {bug for bug, _ in headings} <= {name.split("-")[0] for name in stories}


def test_every_open_bug_names_its_symptom():
    sources = {program.name: program.read_text() for program in program_paths()}
    open_ones = [name for name, source in sources.items() if re.match(r"# Bug \w+: open", source)]
    assert [name for name in open_ones if '\n# Symptom: "' not in sources[name]] == []
