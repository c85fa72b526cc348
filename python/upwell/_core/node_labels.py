"""Nodes' labels, and the selectors that pick nodes by them."""

from __future__ import annotations

import re
from typing import Any

Constraint = tuple[str, list[str] | None, bool]
"""A key, its values or None for any, and whether the match is negated."""

IP = "upwell/ip"
FOUNDER = "upwell/founder"
PYTHON = "upwell/python"
HEAD_RESOURCE = "node:__internal_head__"

_WORD = r"[a-zA-Z0-9](?:[a-zA-Z0-9_.-]{0,61}[a-zA-Z0-9])?"
_KEY = rf"(?:[a-zA-Z0-9.-]{{1,253}}/)?{_WORD}"
_EXPRESSION = rf"(!?)(?:in\(({_WORD}(?:, ?{_WORD})*)\)|({_WORD})?)"
_RULE = "up to 63 letters and digits, with '-', '_' or '.' between them"


def check(keyword: str, labels: Any) -> None:
    for key, value in _entries(keyword, labels):
        if value and not re.fullmatch(_WORD, value):
            raise ValueError(f"Invalid label value `{value}` for `{key}`: it must be {_RULE}.")


def parse(keyword: str, selector: Any) -> list[Constraint]:
    """Each value is one of `x`, `!x`, `in(x,y)` and `!in(x,y)`."""
    constraints: list[Constraint] = []
    for key, expression in _entries(keyword, selector):
        if not (match := re.fullmatch(_EXPRESSION, expression)):
            raise ValueError(
                f"Invalid label selector value `{expression}`. Write x, !x, in(x,y) or !in(x,y), where x is {_RULE}."
            )
        negated, several, one = match.groups("")
        constraints.append((key, re.split(", ?", several or one), bool(negated)))
    return constraints


def _entries(keyword: str, labels: Any) -> list[tuple[str, str]]:
    if not isinstance(labels, dict):
        raise TypeError(f"The type of keyword '{keyword}' must be dict, but received type {type(labels)}.")
    for key, value in labels.items():
        if not isinstance(key, str) or not isinstance(value, str):
            raise ValueError(f"The keys and values of '{keyword}' must be strings, and {key!r}: {value!r} are not.")
        if not re.fullmatch(_KEY, key):
            raise ValueError(f"Invalid label key name `{key}`: after any prefix and '/', it must be {_RULE}.")
    return sorted(labels.items())


def split_off_nodes(amounts: dict[str, float]) -> tuple[dict[str, float], list[Constraint]]:
    """Ray gives each node a resource called `node:ADDRESS`. Asking for one means that node, and nothing is rationed."""
    resources: dict[str, float] = {}
    constraints: list[Constraint] = []
    for name, amount in amounts.items():
        if name == HEAD_RESOURCE:
            constraints.append((FOUNDER, None, False))
        elif name.startswith("node:"):
            constraints.append((IP, [name.removeprefix("node:")], False))
        else:
            resources[name] = amount
    return resources, constraints
