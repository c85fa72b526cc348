"""Keeps a statement that is begun again from doing twice what it had done before it raised.

As it runs, a statement lists each call that has returned, and each comprehension that has begun. With those that
submit, wait or take an item it keeps the value, and they are not evaluated again. Any other may be what was mended.
"""

from __future__ import annotations

import ast
import copy
import io
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import upwell
from upwell._commands.handled_errors import name_of
from upwell._commands.reentry import places
from upwell._core.pauses import Deed
from upwell.exceptions import GetTimeoutError, RayTaskError

DONE, LEFT = "_upwell_done", "_upwell_left"
TAKERS = frozenset({"next", "pop", "popleft", "popitem", "heappop", "get_nowait", "readline"})
_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp

Entry = tuple[str] | tuple[str, Any]
"""An expression's text, with its value if that is kept."""
_Node = TypeVar("_Node", bound=ast.AST)


class Left(list[Entry]):
    """The kept values that have yet to be taken. The `later` statements of the block make their own calls."""

    def __init__(self, entries: Iterable[Entry], later: list[ast.stmt]) -> None:
        super().__init__(entries)
        self.later = later

    def has(self, text: str) -> bool:
        return any(it[0] == text for it in self)

    def take(self, done: list[Entry], texts: tuple[str, ...]) -> Any:
        """The value of the last text. The others lie within that, and so are used up with it."""
        for text in filter(self.has, texts):
            done.append(self.pop([it[0] for it in self].index(text)))
        return done[-1][-1]


def listing(node: _Node, keeps: Collection[str], *, reuses: bool) -> _Node:
    """A copy that fills `DONE`. `keeps` names the functions whose values are kept."""
    return _Lister(keeps, reuses).visit(copy.deepcopy(node))  # type: ignore[no-any-return]


class _Lister(ast.NodeTransformer):
    def __init__(self, keeps: Collection[str], reuses: bool) -> None:
        self._keeps, self._reuses = keeps, reuses
        self._kept: list[str] = []

    def visit(self, node: ast.AST) -> Any:
        if isinstance(node, ast.Lambda):
            return node
        if isinstance(node, ast.AnnAssign):
            node.value = node.value and self.visit(node.value)
            return node
        if not isinstance(node, (ast.Call, *_COMPREHENSIONS)):
            return self.generic_visit(node)
        text, first = ast.unparse(node), len(self._kept)
        if isinstance(node, ast.Call):
            is_kept, form = name_of(node) in self._keeps, f"(VALUE, {DONE}.append((TEXT,)))[0]"
            value: ast.AST = self.generic_visit(node)
        else:
            has_effect = any(isinstance(it, ast.Call) and name_of(it) in self._keeps for it in ast.walk(node))
            is_kept, form = has_effect and not isinstance(node, ast.GeneratorExp), "VALUE"
            value = _filled(f"({DONE}.append((TEXT,)), VALUE)[1]", node, text, node)
        if is_kept:
            self._kept.append(text)
            form = f"({DONE}.append((TEXT, VALUE)), {DONE}[-1][1])[1]"
        if self._reuses:
            texts = (*self._kept[first:], *([] if is_kept else [text]))
            form = f"{LEFT}.take({DONE}, {texts!r}) if {LEFT}.has(TEXT) else {form}"
        return _filled(form, node, text, value)


def _filled(form: str, at: ast.AST, text: str, value: ast.AST) -> ast.AST:
    class Filler(ast.NodeTransformer):
        def visit_Name(self, node: ast.Name) -> ast.AST:
            return {"TEXT": ast.copy_location(ast.Constant(text), at), "VALUE": value}.get(node.id, node)

    tree = ast.parse(form, mode="eval")
    for node in ast.walk(tree):
        ast.copy_location(node, at)
    return Filler().visit(tree).body  # type: ignore[no-any-return]


def without_failures(done: list[Entry]) -> list[Entry]:
    """A call that has failed is to be made again. If only some of a list have, that cannot be kept, nor forgotten."""
    left: list[Entry] = []
    for entry in done:
        text, value = entry[0], list(entry[-1].values()) if isinstance(entry[-1], dict) else entry[-1]
        parts = value if isinstance(value, list | set) else [value]
        failures = [_has_failed(it) for it in parts if isinstance(it, upwell.ObjectRef) and ".remote(" in text]
        if not any(failures):
            left.append(entry)
        elif all(failures) and left[-1:] == [(text,)]:  # The comprehension's beginning.
            left.pop()
    return left


def _has_failed(ref: upwell.ObjectRef[Any]) -> bool:
    try:
        upwell.get(ref, timeout=0)
    except Exception as error:
        return isinstance(error, RayTaskError) or not isinstance(error, GetTimeoutError)
    return False


def deeds_in(done: list[Entry], effects: Collection[str], variables: Mapping[str, Any]) -> Iterator[Deed]:
    kept = [it[0] for it in done if it[1:]]
    for text, *value in done:
        if not value and any(text in it for it in kept):
            continue
        node = ast.parse(text, mode="eval").body
        parts = [node] if isinstance(node, ast.Call) else list(ast.walk(node))
        words = [_callee(it) for it in parts if isinstance(it, ast.Call) and (value or name_of(it) in effects)]
        sources = [name for it in parts if isinstance(it, ast.comprehension) for name in ast.walk(it.iter)]
        words += [it.id for it in sources if isinstance(it, ast.Name) and isinstance(variables.get(it.id), Iterator)]
        yield from (Deed(text, word, is_kept=bool(value)) for word in words)


def iterators_given_by(statement: ast.stmt, done: list[Entry], variables: Mapping[str, Any]) -> Iterator[Deed]:
    """A function may have read a part of one. A file is more likely written to."""
    heading = [it for it in ast.iter_child_nodes(statement) if isinstance(it, ast.expr | ast.withitem)]
    for call in (it for part in heading for it in ast.walk(part) if isinstance(it, ast.Call) and name_of(it) != "next"):
        text = ast.unparse(call)
        for name in (it.id for it in call.args if isinstance(it, ast.Name)):
            is_read = isinstance(value := variables.get(name), Iterator) and not isinstance(value, io.IOBase)
            if is_read and not any(text in it[0] for it in done if it[1:]):
                yield Deed(text, name, is_kept=False)


def _callee(call: ast.Call) -> str:
    target = call.func.value if isinstance(call.func, ast.Attribute) and call.func.attr == "remote" else call.func
    if isinstance(target, ast.Call) and isinstance(target.func, ast.Attribute) and target.func.attr == "options":
        target = target.func.value
    return name_of(target)


def obstacles_in(deeds: tuple[Deed, ...], after: list[ast.stmt], rest: list[ast.stmt]) -> Iterator[str]:
    """`after` followed the failed statement in its block, and `rest` is what is now to be run of that block."""
    former, present = ([it for each in block for it in ast.walk(each)] for block in (after, rest))
    mended = (it for each in places.in_its_stead(rest, after) for it in ast.walk(each))
    texts = {ast.unparse(it) for it in mended if isinstance(it, (ast.Call, *_COMPREHENSIONS))}
    for text, word, is_kept in deeds:
        counts = [
            sum(isinstance(it, ast.Name | ast.Attribute) and name_of(it) == word for it in nodes)
            for nodes in (former, present)
        ]
        if counts[1] > counts[0] and not is_kept:
            yield f"{text}: the failed statement has run that, or a part of it, and would do so again"
        elif counts[1] > counts[0] and text not in texts:
            yield f"{text}: the failed statement has run that. Leave it as it was, and it is not run again"
