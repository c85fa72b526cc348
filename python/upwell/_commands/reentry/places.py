"""Where in its source a script has raised, and where that is after an edit."""

from __future__ import annotations

import ast
import difflib
from collections import Counter
from collections.abc import Iterator
from typing import Any

from upwell._core.pauses import Path
from upwell._worker.steps import edited_file

Scope = ast.Module | ast.FunctionDef
DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef


class LostError(Exception):
    """The edited source has no place that stands for the former."""


def parse(source: bytes | str) -> ast.Module:
    """Each `with` has one item."""
    tree = ast.parse(source)
    for node in ast.walk(tree):
        if isinstance(node, ast.With) and node.items[1:]:
            node.items, node.body = node.items[:1], [ast.copy_location(ast.With(node.items[1:], node.body), node)]
    return tree


def definitions_in(node: ast.AST, outer: tuple[ast.stmt, ...] = ()) -> Iterator[tuple[ast.stmt, ...]]:
    """Each after those that it lies in."""
    for child in ast.iter_child_nodes(node):
        if isinstance(child, DEFINITIONS):
            yield (*outer, child)
            yield from definitions_in(child, (*outer, child))
        elif not isinstance(child, ast.expr):
            yield from definitions_in(child, outer)


def names_of(nesting: tuple[ast.stmt, ...]) -> tuple[str, ...]:
    return tuple(vars(it)["name"] for it in nesting)


def nesting_of(tree: ast.Module, names: tuple[str, ...]) -> tuple[ast.stmt, ...]:
    found = [it for it in definitions_in(tree) if names_of(it) == names] if names else [()]
    if len(found) != 1 or (names and not isinstance(found[0][-1], ast.FunctionDef)):
        raise LostError(f"{'.'.join(names)}: the script has raised in it, and it is no longer one plain function")
    return found[0]


def scope_of(tree: ast.Module, names: tuple[str, ...]) -> Scope:
    scope = nesting_of(tree, names)[-1] if names else tree
    assert isinstance(scope, Scope)
    return scope


def follow(old: Scope, new: Scope, path: Path) -> tuple[Path, list[str]]:
    """The place in `new` from which to go on, and the edits that it has passed for good.

    What has been put just ahead of the statement, or in its stead, is run. What has run is not run again.
    """
    followed, passed, is_in_loop = [], [], False
    former: ast.AST = old
    present: ast.AST = new
    for depth, (field, index) in enumerate(path, 1):
        was, now = getattr(former, field), getattr(present, field)
        at = _counterpart(was, now, index, is_entered=depth < len(path))
        if not is_in_loop:
            before, after = (_not_carried(*it) for it in ((old, was[:index]), (new, now[:at])))
            known = set(map(ast.dump, before))
            if list(map(ast.dump, before)) != list(map(ast.dump, after)):
                line = next((f"line {it.lineno}" for it in after if ast.dump(it) not in known), "a line that is gone")
                passed.append(f"{line}: the script has passed it. Put it just ahead of the line that has raised")
        passed += _moved_past(was, now, index, at) if is_in_loop else ()
        followed.append((field, at))
        if depth < len(path):
            former, present = was[index], now[at]
            is_in_loop |= isinstance(former, ast.For | ast.While) and path[depth][0] == "body"
    return tuple(followed), passed


def block_at(scope: Scope, path: Path) -> list[ast.stmt]:
    """From the statement at that place to the end of its block."""
    block: list[Any] = [scope]
    for field, index in path:
        block = getattr(block[0], field)[index:]
    return block


def in_its_stead(rest: list[ast.stmt], later: list[ast.stmt]) -> list[ast.stmt]:
    """The first statements of the `rest` of a block, up to those that had come `later` than the failed one."""
    unseen, end = Counter(map(_heading, later)), len(rest)
    for index in reversed(range(len(rest))):
        if unseen[heading := _heading(rest[index])]:
            unseen[heading] -= 1
            end = index
    return rest[:end]


def _moved_past(was: list[ast.stmt], now: list[ast.stmt], index: int, at: int) -> Iterator[str]:
    """In a loop any edit is carried over, but this round must not miss a statement, or run one twice."""
    behind, ahead = (
        Counter(map(ast.dump, present)) - Counter(map(ast.dump, former))
        for former, present in ((was[:index], now[:at]), (was[index:], now[at:]))
    )
    added = Counter(map(ast.dump, now)) - Counter(map(ast.dump, was))
    for statements, gained, fate in (now[:at], behind, "skip it"), (now[at:], ahead, "run it twice"):
        for it in (it for it in statements if (gained - added)[ast.dump(it)]):
            yield f"line {it.lineno}: it has been moved past the script, which would {fate} in this round"


def _not_carried(scope: Scope, statements: list[ast.stmt]) -> list[ast.stmt]:
    """Less those whose edits any process is given."""
    repeatable = edited_file.repeatable_in(scope) if isinstance(scope, ast.Module) else []
    return [it for it in statements if it not in repeatable and not isinstance(it, DEFINITIONS)]


def _counterpart(was: list[ast.stmt], now: list[ast.stmt], index: int, *, is_entered: bool) -> int:
    before, after = (list(map(_heading, it)) for it in (was, now))
    changes = difflib.SequenceMatcher(None, before, after, autojunk=False).get_opcodes()
    if not is_entered and (starts := [start for _, first, _, start, _ in changes if first == index]):
        return starts[0]
    _, first, last, start, end = next(it for it in changes if it[1] <= index < it[2])
    line, at = was[index].lineno, start + index - first
    if last - first != end - start:
        raise LostError(f"line {line}, as it was: the script is there, and too much has changed around it to find that")
    if is_entered and type(was[index]) is not type(now[at]):
        raise LostError(f"line {line}, as it was: the script is within that statement, which is gone")
    if is_entered and isinstance(now[at], ast.For | ast.With) and _heading(was[index]) != _heading(now[at]):
        raise LostError(f"line {now[at].lineno}: the script has entered it as it was")
    return at


def _heading(statement: ast.stmt) -> str:
    """A compound statement stays the same one, whatever is changed inside it."""
    if isinstance(statement, DEFINITIONS):
        return statement.name
    if not hasattr(statement, "body"):
        return ast.dump(statement)
    parts = [it for it in ast.iter_child_nodes(statement) if isinstance(it, ast.expr | ast.withitem)]
    return type(statement).__name__ + "".join(map(ast.dump, parts))
