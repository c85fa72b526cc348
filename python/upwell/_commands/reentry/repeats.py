"""Keeps a statement that is begun again from doing twice what it had done before it raised.

As it runs, a statement lists each call that has begun, each that has returned, and each comprehension that has begun.
With those that submit, wait or take an item it keeps the value, and they are not evaluated again. Any other may be
what was mended, and so is made again if it is known to have no effect. If not, the user is told.
"""

from __future__ import annotations

import ast
import builtins
import copy
import io
import itertools
import traceback
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import upwell
from upwell._commands.reentry import places
from upwell._commands.reentry.effects import Effects, is_told_to_change, value_of
from upwell._core.pauses import Deed
from upwell._worker.steps.syntax_trees import name_of
from upwell.exceptions import GetTimeoutError, RayTaskError

DONE, LEFT = "_upwell_done", "_upwell_left"
TAKERS = frozenset({"next", "pop", "popleft", "popitem", "heappop", "get_nowait", "readline", "readlines", "recv"})
_BARE_TAKERS = "get", "read"
"""As methods with no positional argument, they are hardly a dictionary's or a parser's."""
_LAZY = "map", "filter"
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
        if not (isinstance(node, (ast.Call, *_COMPREHENSIONS)) or _counts_on(node)):
            return self.generic_visit(node)
        text, first = ast.unparse(node), len(self._kept)
        if isinstance(node, ast.Call):
            is_kept, form = _is_kept(node, self._keeps), f"(VALUE, {DONE}.append((TEXT,)))[0]"
            value: ast.AST = self.generic_visit(node)
            # The call keeps its shape, by which the engine knows its line and its callee.
            noting = f"({DONE}.append([TEXT, VALUE]), {DONE}[-1][1])[1]"
            if isinstance(node.func, ast.Attribute):
                node.func.value = _filled(noting, node, text, node.func.value)
            elif isinstance(node.func, ast.Name):
                value = _filled(f"({DONE}.append([TEXT, None]), VALUE)[1]", node, text, node)
            else:
                node.func = _filled(noting, node, text, node.func)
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


def _is_kept(call: ast.Call, keeps: Collection[str]) -> bool:
    is_bare_method = isinstance(call.func, ast.Attribute) and not call.args
    return name_of(call) in keeps or (is_bare_method and name_of(call) in _BARE_TAKERS)


def _counts_on(node: ast.AST) -> bool:
    """As `(step := step + 1)` does."""
    if not isinstance(node, ast.NamedExpr):
        return False
    return any(isinstance(it, ast.Name) and it.id == node.target.id for it in ast.walk(node.value))


def _filled(form: str, at: ast.AST, text: str, value: ast.AST) -> ast.expr:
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


def callees_apart(listed: list[Any]) -> tuple[list[Entry], dict[str, Any]]:
    """The entries, and the calls that have begun. By its text, each has its object, or else what it has called, unless
    that has a name."""
    return [it for it in listed if type(it) is tuple], dict(it for it in listed if type(it) is list)


def deeds_in(
    done: list[Entry], callees: dict[str, Any], variables: Mapping[str, Any], effects: Effects
) -> Iterator[Deed]:
    kept = [it[0] for it in done if it[1:]]
    begun = [(it,) for it in _unfinished(done, callees)]
    for text, *value in *done, *begun:
        if not value and any(text in it for it in kept):
            continue
        node = ast.parse(text, mode="eval").body
        words = []
        if isinstance(node, ast.Call):
            given = [*node.args, *(it.value for it in node.keywords)]
            # One that has raised may have read a part of what it was given, or called it if it is one of Python's own.
            has_acted = (text,) not in begun or any(
                isinstance(it, ast.GeneratorExp) or name_of(it) in _LAZY for it in given
            )
            given = given if (text,) not in begun or name_of(node) in vars(builtins) else []
            parts = [each for it in given if isinstance(it, ast.Lambda) for each in ast.walk(it)]
            may_change = effects.has_changed(node.func, callees.get(text), variables) or is_told_to_change(
                node, variables
            )
            is_effect = has_acted and (value or may_change)
            words += [_callee(node.func)] * bool(is_effect or any(effects.is_effect(it, variables) for it in given))
        else:
            parts = list(ast.walk(node))
        words += [
            _callee(it.func)
            for it in parts
            if isinstance(it, ast.Call) and (value or effects.first_in([it], variables))
        ]
        sources = [each for it in parts if isinstance(it, ast.comprehension) for each in ast.walk(it.iter)]
        words += [_name_in(it) for it in sources if isinstance(value_of(it, variables), Iterator)]
        # The statement may have read a part of it.
        is_whole = bool(value) and not isinstance(value[0], Iterator)
        yield from (Deed(text, word, is_kept=is_whole) for word in words)


def deeds_within(error: Exception, done: list[Entry], callees: dict[str, Any], effects: Effects) -> Iterator[Deed]:
    """Of the user's functions that the error has come through, which begin again."""
    frames = list(traceback.walk_tb(error.__traceback__))[1:]
    unfinished = [ast.parse(it, mode="eval").body for it in _unfinished(done, callees)]
    for (frame, line), inner in itertools.zip_longest(frames, (it for it, _ in frames[1:])):
        if effect := effects.first_before(frame, line, inner):
            name, text = frame.f_code.co_name, ast.unparse(effect).partition("\n")[0]
            words = [*(_callee(vars(it)["func"]) for it in unfinished[-1:]), frames[0][0].f_code.co_name]
            yield from (Deed(f"{text}, in {name}", word, is_kept=False) for word in words)


def _unfinished(done: list[Entry], callees: dict[str, Any]) -> list[str]:
    return [it for it in callees if all(it != each[0] for each in done)]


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
            is_read = isinstance(value := value_of(source, variables), Iterator) and not _is_output(value)
            if is_read and not any(text in it[0] for it in done if it[1:]):
                yield Deed(text, _name_in(source), is_kept=False)


def _is_output(iterator: object) -> bool:
    return isinstance(iterator, io.IOBase) and (iterator.closed or iterator.writable())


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
