"""Keeps a statement that is begun again from doing twice what it had done before it raised.

As it runs, a statement lists each call that has returned, each comprehension that has begun, and each function with
an effect that it has handed to another. With those that submit, wait or take an item it keeps the value, and they are
not evaluated again. Any other may be what was mended.
"""

from __future__ import annotations

import ast
import contextlib
import copy
import inspect
import io
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import upwell
from upwell._commands.handled_errors import name_of
from upwell._commands.reentry import places
from upwell._core.pauses import Deed
from upwell.exceptions import GetTimeoutError, RayTaskError

DONE, LEFT = "_upwell_done", "_upwell_left"
TAKERS = frozenset({"next", "pop", "popleft", "popitem", "heappop", "get_nowait", "readline", "readlines", "recv"})
_BARE_TAKERS = "get", "read"
"""As methods with no positional argument, they are hardly a dictionary's or a parser's."""
_FEEDERS = {*_BARE_TAKERS, "get_nowait_batch", "send", "submit", "imap", "imap_unordered"} | {
    name + ending for name in ("apply", "map", "starmap") for ending in ("", "_async")
}
"""Many classes have such methods. They count if their object's is from one of the `_CHANNELS`."""
_CHANNELS = {"upwell", "ray", "queue", "_queue", "multiprocessing", "concurrent", "_io", "socket"}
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
            return self._handed_over(node) if self._has_effect(node) else node
        if isinstance(node, ast.AnnAssign):
            node.value = node.value and self.visit(node.value)
            return node
        if not (isinstance(node, (ast.Call, *_COMPREHENSIONS)) or _counts_on(node)):
            return self.generic_visit(node)
        text, first = ast.unparse(node), len(self._kept)
        if isinstance(node, ast.Call):
            is_kept, form = _is_kept(node, self._keeps), f"(VALUE, {DONE}.append((TEXT,)))[0]"
            value: ast.AST = self.generic_visit(node)
            node.args = [self._handed_over(it) if _is_effect(it, self._keeps) else it for it in node.args]
        elif isinstance(node, ast.NamedExpr):
            is_kept, value = True, self.generic_visit(node)
        else:
            is_kept, form = self._has_effect(node) and not isinstance(node, ast.GeneratorExp), "VALUE"
            value = _filled(f"({DONE}.append((TEXT,)), VALUE)[1]", node, text, node)
        if is_kept:
            self._kept.append(text)
            form = f"({DONE}.append((TEXT, VALUE)), {DONE}[-1][1])[1]"
        if self._reuses:
            texts = (*self._kept[first:], *([] if is_kept else [text]))
            form = f"{LEFT}.take({DONE}, {texts!r}) if {LEFT}.has(TEXT) else {form}"
        return _filled(form, node, text, value)

    def _has_effect(self, node: ast.AST) -> bool:
        return any(isinstance(it, ast.Call) and _is_kept(it, self._keeps) for it in ast.walk(node))

    def _handed_over(self, function: ast.expr) -> Any:
        return _filled(f"({DONE}.append((TEXT,)), VALUE)[1]", function, ast.unparse(function), function)


def _is_kept(call: ast.Call, keeps: Collection[str]) -> bool:
    is_bare_method = isinstance(call.func, ast.Attribute) and not call.args
    return name_of(call) in keeps or (is_bare_method and name_of(call) in _BARE_TAKERS)


def _is_effect(argument: ast.expr, effects: Collection[str]) -> bool:
    """As in `map(simulate.remote, seeds)`."""
    return isinstance(argument, ast.Name | ast.Attribute) and name_of(argument) in effects


def _counts_on(node: ast.AST) -> bool:
    """As `(step := step + 1)` does."""
    if not isinstance(node, ast.NamedExpr):
        return False
    return any(isinstance(it, ast.Name) and it.id == node.target.id for it in ast.walk(node.value))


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
        calls = [it for it in parts if isinstance(it, ast.Call)]
        words = [_callee(it.func) for it in calls if value or _is_kept(it, effects) or _feeds(it, variables)]
        # A mere variable may have the name of a function with an effect.
        if isinstance(node, ast.Name | ast.Attribute) and callable(_value_of(node, variables, unknown=callable)):
            words.append(_callee(node))
        sources = [each for it in parts if isinstance(it, ast.comprehension) for each in ast.walk(it.iter)]
        words += [_name_in(it) for it in sources if isinstance(_value_of(it, variables), Iterator)]
        # The statement may have read a part of it.
        is_whole = bool(value) and not isinstance(value[0], Iterator)
        yield from (Deed(text, word, is_kept=is_whole) for word in words)


def iterators_given_by(statement: ast.stmt, done: list[Entry], variables: Mapping[str, Any]) -> Iterator[Deed]:
    """A function or an unpacking may have read a part of one. A file that can be written to more likely was."""
    heading = [it for it in ast.iter_child_nodes(statement) if isinstance(it, ast.expr | ast.withitem)]
    readers: list[tuple[ast.expr, list[ast.expr]]] = []
    if isinstance(statement, ast.Assign) and isinstance(statement.targets[0], ast.Tuple | ast.List):
        readers.append((statement.value, [statement.value]))
    for node in (it for part in heading for it in ast.walk(part)):
        if isinstance(node, ast.Call) and name_of(node) != "next":
            readers.append((node, [*node.args, *(it.value for it in node.keywords)]))
        elif isinstance(node, ast.Starred) and isinstance(node.ctx, ast.Load):
            readers.append((node, [node.value]))
    for reader, given in readers:
        text = ast.unparse(reader)
        for source in given:
            is_read = isinstance(value := _value_of(source, variables), Iterator) and not _is_output(value)
            if is_read and not any(text in it[0] for it in done if it[1:]):
                yield Deed(text, _name_in(source), is_kept=False)


def _is_output(iterator: object) -> bool:
    return isinstance(iterator, io.IOBase) and (iterator.closed or iterator.writable())


def _feeds(call: ast.Call, variables: Mapping[str, Any]) -> bool:
    """Whether it gives work to a pool, or takes from a queue or a file."""
    if not (isinstance(call.func, ast.Attribute) and call.func.attr in _FEEDERS):
        return False
    kinds = type(channel := _value_of(call.func.value, variables)).__mro__
    return isinstance(channel, Iterator) or any(it.__module__.partition(".")[0] in _CHANNELS for it in kinds)


def _value_of(node: ast.AST, variables: Mapping[str, Any], unknown: object = None) -> Any:
    """Of a variable, or of an attribute or an item of one, if that can be had without running the user's code."""
    if isinstance(node, ast.Name):
        return variables.get(node.id, unknown)
    if isinstance(node, ast.Constant):
        return node.value
    if isinstance(node, ast.Attribute):
        return inspect.getattr_static(_value_of(node.value, variables), node.attr, unknown)
    if isinstance(node, ast.Subscript) and type(items := _value_of(node.value, variables)) in (list, tuple, dict):
        with contextlib.suppress(LookupError, TypeError):
            return items[_value_of(node.slice, variables)]
    return unknown


def _name_in(node: ast.AST) -> str:
    assert isinstance(node, ast.expr)
    return _name_in(node.value) if isinstance(node, ast.Subscript) else name_of(node)


def _callee(function: ast.expr) -> str:
    target = function.value if isinstance(function, ast.Attribute) and function.attr == "remote" else function
    if isinstance(target, ast.Call) and isinstance(target.func, ast.Attribute) and target.func.attr == "options":
        target = target.func.value
    return _name_in(target)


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
