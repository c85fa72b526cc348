"""The lines of a `.gitignore`, as Git reads them."""

from __future__ import annotations

import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

_TOKEN = re.compile(
    rb"""(?P<any_folders>(?:^|(?<=/))\*\*+/) | (?P<all_within>(?:^|(?<=/))\*\*+(?=\Z|\\/)) | (?P<star>\*+) | (?P<one>\?)
    | \[(?P<negation>[!^]|(?![!^]))(?P<members>(?:\]|(?!\]))(?:\[:[^\]]*:\]|\\.|(?!\[:[^\]]*:\])[^\]\\])*)\]
    | \\(?P<escaped>.) | (?P<plain>[^\[\\])""",
    re.VERBOSE | re.DOTALL,
)
_MEMBER = re.compile(rb"\[:(?P<named>[^\]]*):\]|\\?(?P<first>.)(?:-\\?(?P<last>.))?", re.DOTALL)
_WILDCARDS = {"any_folders": rb"(?:.*/)?", "all_within": rb".*", "star": rb"[^/]*", "one": rb"[^/]"}
_NAMED = {
    b"alnum": b"0-9A-Za-z",
    b"alpha": b"A-Za-z",
    b"blank": rb" \t",
    b"cntrl": rb"\x00-\x1f\x7f",
    b"digit": b"0-9",
    b"graph": b"!-~",
    b"lower": b"a-z",
    b"print": b" -~",
    b"punct": rb"!-/:-@\[-`{-~",
    b"space": rb" \t\n\r",
    b"upper": b"A-Z",
    b"xdigit": b"0-9A-Fa-f",
}


class Rule(NamedTuple):
    folder: Path
    pattern: re.Pattern[bytes]
    """For a path from that folder."""
    keeps: bool
    is_for_folders: bool


def of_file(file: Path) -> list[Rule]:
    lines = file.read_bytes().removeprefix(b"\xef\xbb\xbf").split(b"\n")
    return of_lines(file.parent, (line.removesuffix(b"\r") for line in lines))


def of_lines(folder: Path, lines: Iterable[bytes]) -> list[Rule]:
    rules = []
    for line in lines:
        text = re.sub(rb"(\\.)| +\Z", lambda it: it[1] or b"", line, flags=re.DOTALL)
        glob = text.removeprefix(b"!").removesuffix(b"/")
        if glob and not text.startswith(b"#") and (pattern := _translated(glob.removeprefix(b"/"))) is not None:
            anywhere = b"" if b"/" in glob else _WILDCARDS["any_folders"]
            rules.append(Rule(folder, re.compile(anywhere + pattern, re.DOTALL), text[:1] == b"!", text[-1:] == b"/"))
    return rules


def ignore(rules: list[Rule], entry: Path, *, is_folder: bool) -> bool:
    """The last that matches decides. Whoever walks a tree leaves out all within a folder that is ignored."""
    path = os.fsencode(entry)
    for rule in reversed(rules):
        within = path[len(os.fsencode(rule.folder)) :].lstrip(b"/")
        if (is_folder or not rule.is_for_folders) and rule.pattern.fullmatch(within):
            return not rule.keeps
    return False


def _translated(glob: bytes) -> bytes | None:
    """None if it is malformed, and so matches nothing."""
    pattern, end = b"", 0
    while end < len(glob):
        if not (token := _TOKEN.match(glob, end)):
            return None
        end = token.end()
        if token.lastgroup in _WILDCARDS:
            pattern += _WILDCARDS[token.lastgroup]
        elif token.lastgroup != "members":
            pattern += re.escape(token["escaped"] or token["plain"])
        elif members := _members_of(token["members"]):
            pattern += b"(?!/)[%b%b]" % (b"^" if token["negation"] else b"", members)
        else:
            return None
    return pattern


def _members_of(text: bytes) -> bytes | None:
    members = b""
    for it in _MEMBER.finditer(text):
        if it["named"] is None:
            members += rb"\x%02x-\x%02x" % (it["first"][0], max(it["first"], it["last"] or b"")[0])
        elif it["named"] in _NAMED:
            members += _NAMED[it["named"]]
        else:
            return None
    return members
