"""Finds the errors of tasks and calls that a job's code is ready for, at which it is not to pause.

A step must pause before anyone reads its error, so that is judged by the source. A doubt counts as being ready.
"""

from __future__ import annotations

import ast
import contextlib
from collections.abc import Iterable, Iterator

from upwell._core.pauses import Handler
from upwell._worker.steps.syntax_trees import is_remote, name_of

_ENGINES = "ray", "upwell"
READERS = {"result", "get_next", "get_next_unordered", "map", "map_unordered", "progress", "as_completed"}
"""Of futures and pools."""
_ANY = {"BaseException", "Exception", "RayError", "RayTaskError"}
_EXITS = {"exit", "_exit", "abort"}


def handlers_in(sources: dict[str, bytes]) -> dict[str, Handler]:
    """By the file and the line of each."""
    trees = {}
    for file, source in sources.items():
        with contextlib.suppress(SyntaxError, ValueError):
            trees[file] = ast.parse(source)
    nodes = [(file, node) for file, tree in trees.items() for node in ast.walk(tree)]
    readers = _readers_among([node for _, node in nodes])
    found = {}
    for file, node in nodes:
        for line, body, classes in _guards_of(node):
            if reads := list(_reads_in(body, readers)):
                callees = [_callees_of(read) for read in reads]
                known = None if not all(callees) else frozenset().union(*callees)
                found[f"{file}:{line}"] = Handler(None if classes & _ANY else frozenset(classes), known)
    return found


def catchers_in(source: bytes | str) -> list[tuple[str, range, set[str] | None]]:
    """Each that goes on after an error: the name of its function, its lines, and its classes unless it takes any."""

    def within(node: ast.AST, scope: str) -> Iterator[tuple[str, range, set[str] | None]]:
        for _, body, classes in _guards_of(node):
            yield scope, range(body[0].lineno, (body[-1].end_lineno or 0) + 1), None if classes & _ANY else classes
        for child in ast.iter_child_nodes(node):
            yield from within(child, node.name if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) else scope)

    return list(within(ast.parse(source), "<module>"))


def has_get(node: ast.AST) -> bool:
    return any(isinstance(it, ast.Call) and _is_get(it) for it in ast.walk(node))


def _guards_of(node: ast.AST) -> Iterator[tuple[int, list[ast.stmt], set[str]]]:
    if isinstance(node, ast.Try):
        for clause in node.handlers:
            last = clause.body[-1]
            is_exit = isinstance(last, ast.Expr) and isinstance(last.value, ast.Call) and name_of(last.value) in _EXITS
            if not (isinstance(last, ast.Raise) or is_exit):
                yield clause.lineno, node.body, _class_names([clause.type] if clause.type else [])
    elif isinstance(node, ast.With | ast.AsyncWith):
        for manager in (item.context_expr for item in node.items):
            if isinstance(manager, ast.Call) and name_of(manager) in ("suppress", "raises"):
                yield node.lineno, node.body, _class_names(manager.args)


def _class_names(nodes: list[ast.expr]) -> set[str]:
    """A constant that holds some, as `RETRIABLE` would, may hold any."""
    parts = [part for node in nodes for part in (node.elts if isinstance(node, ast.Tuple) else [node])]
    names = {name_of(part) for part in parts}
    return names if names and not any(not name or name.isupper() for name in names) else {"Exception"}


def _readers_among(nodes: list[ast.AST]) -> set[str]:
    """The names of the functions that get results, however indirectly. Only `self` calls an actor's method."""
    methods = {it for node in nodes if isinstance(node, ast.ClassDef) and is_remote(node) for it in node.body}
    functions = [
        (f"self.{node.name}" if node in methods else node.name, node.body)
        for node in nodes
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and not is_remote(node)
    ]
    readers = set(READERS)
    while more := {name for name, body in functions if name not in readers and any(_reads_in(body, readers))}:
        readers |= more
    return readers


def _reads_in(body: Iterable[ast.stmt], readers: set[str]) -> Iterator[ast.expr]:
    for node in (node for statement in body for node in ast.walk(statement)):
        if isinstance(node, ast.Await) or (isinstance(node, ast.Call) and (_is_get(node) or _is_reader(node, readers))):
            yield node


def _is_get(call: ast.Call) -> bool:
    return name_of(call) == "get" and (isinstance(call.func, ast.Name) or ast.unparse(call.func).startswith(_ENGINES))


def _is_reader(call: ast.Call, readers: set[str]) -> bool:
    """Not the built-in `map`, nor a dict's `get` for the sake of a function with that name."""
    name = name_of(call)
    if isinstance(call.func, ast.Attribute) and f"{name_of(call.func.value)}.{name}" in readers:
        return True
    return name in readers and name != "get" and (name != "map" or isinstance(call.func, ast.Attribute))


def _callees_of(read: ast.expr) -> frozenset[str]:
    """Empty unless all that it reads is submitted on the spot."""
    awaited = read.value if isinstance(read, ast.Await) else None
    if isinstance(read, ast.Call) and _is_get(read) and read.args:
        awaited = read.args[0]
    parts = awaited.elts if isinstance(awaited, ast.List) else [getattr(awaited, "elt", awaited)]
    names = frozenset(map(_callee, parts))
    return frozenset() if "" in names else names


def _callee(node: ast.expr | None) -> str:
    if not (isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute) and node.func.attr == "remote"):
        return ""
    target = node.func.value
    if isinstance(target, ast.Call) and isinstance(target.func, ast.Attribute) and target.func.attr == "options":
        if any(keyword.arg in ("name", None) for keyword in target.keywords):
            return ""
        target = target.func.value
    return "" if isinstance(target, ast.Call) else name_of(target)
