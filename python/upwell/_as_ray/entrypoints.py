"""The command of a job for Ray, which gives it to a shell. None is run here, since only Python can be recovered.

So it is taken only if a shell would do no more than split it into words and remove their quotes.
"""

from __future__ import annotations

import os
import re

_QUOTED = r"""'[^']*'|"(?:\\.|[^"\\$`])*"|\\."""
_WORD = re.compile(rf"""(?:{_QUOTED}|[^ \t\n'"\\])+""", re.DOTALL)
_SETTING = re.compile(r"[A-Za-z_]\w*=", re.ASCII)
_PLAIN = re.compile(r"(?:[\w@%+=:,./^!~#{}\]\x80-\U0010ffff-])*")


def parse(entrypoint: str) -> tuple[dict[str, str], list[str]]:
    """Into its variables, and what follows `python`."""
    text = entrypoint.strip()
    written = [word for word in _WORD.findall(text) if word.replace("\\\n", "")]
    is_plain = not _WORD.sub("", text).strip(" \t") and all(map(_is_plain, written))
    words, variables = list(map(_unquoted, written)), {}
    while words and _SETTING.match(written[-len(words)]):
        name, _, value = words.pop(0).partition("=")
        variables[name] = value
    is_python = words and re.fullmatch(r"python[\d.]*", os.path.basename(words[0]))
    words = words[1 + (words[1:2] == ["-u"]) :]
    if not (is_plain and is_python and words and (words[0] == "-m" or not words[0].startswith("-"))):
        raise ValueError(
            f"Upwell runs no shell for a job, so {entrypoint!r} must be one command, `[NAME=VALUE ...] python SCRIPT "
            "...` or `python -m MODULE ...`, with no $, ~, pattern, comment, pipe or redirection. Spell paths out, and "
            "put such characters in single quotes if they are plain text"
        )
    return variables, words


def _is_plain(word: str) -> bool:
    bare = re.sub(_QUOTED, lambda it: "" if it[0] == "\\\n" else "_", word, flags=re.DOTALL)
    # A pattern that matches no file stays as it is, and no file is named like an option or like `sizes=[1,2]`.
    if bare.startswith("-"):
        bare = re.sub(r"[*?[]", "_", bare)
    bare = re.sub(r"(?<==)\[[^*?]*", lambda it: it[0].replace("[", "_"), bare)
    homes = re.findall(r"(?:^|[=:])(~[^/:]*)" if _SETTING.match(bare) else r"^(~[^/]*)", bare)
    has_home = any(it in ("~", "~+", "~-") or os.path.expanduser(it) != it for it in homes)
    has_choices = re.search(r"\{.*(,|\.\.).*\}", bare)
    return bool(_PLAIN.fullmatch(bare)) and not (has_home or has_choices or bare.startswith("#"))


def _unquoted(word: str) -> str:
    def text_of(match: re.Match[str]) -> str:
        if match[0][0] == "\\":
            return match[0][1].strip("\n")
        inner = match[0][1:-1]
        return inner if match[0][0] == "'" else re.sub(r'\\([$`"\\])|\\\n', r"\1", inner)

    return re.sub(_QUOTED, text_of, word, flags=re.DOTALL)
