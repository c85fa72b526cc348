"""Rewrites a function so that its run can be handed over at an error, and makes the function that takes it over.

Each statement gets a handler that asks `holding.hold` for the rest of the function. Given that, the error leaves the
frame with none of its handlers, `finally` blocks or exits run, and the rest is called. Until there is an error the
code names nothing of Upwell's, so it may be sent anywhere.
"""

from __future__ import annotations

import ast
import collections
import copy
import dis
from collections.abc import Collection, Iterable
from types import CodeType
from typing import Any, TypeVar

from upwell._commands import handled_errors
from upwell._commands.reentry import places, repeats
from upwell._core.pauses import Path
from upwell._worker.steps.successors import codes_in
from upwell._worker.steps.syntax_trees import is_remote, name_of

PREFIX = "_upwell_"
"""Of each name that is added. With a depth, it names the iterator or the `ExitStack` of the block at that depth."""
REST = PREFIX + "rest"
_CELLS, _SELF = PREFIX + "cells", PREFIX + "self"
_HOLD = f"__import__('{__package__}.holding', None, None, ['hold']).hold"
_MAX_DEPTH = 20
"""Python compiles no more blocks within each other."""
_LOOKS_AT_ITS_FRAME = {"locals", "vars", "eval", "exec", "savepoint"}
_UNGUARDED = ast.Global, ast.Nonlocal, ast.Pass, ast.Break, ast.Continue, *places.DEFINITIONS
_Node = TypeVar("_Node", bound=ast.AST)


def compiled(source: bytes | str, file: str, *, is_script: bool) -> CodeType:
    plain = compile(source, file, "exec", dont_inherit=True)
    drivers = _drivers_in(tree := places.parse(source))
    if not _rewrite_functions(tree, plain) and not is_script:
        return plain
    if is_script:
        tree.body = _Rewriter((), drivers).whole(tree.body, None)
    try:
        return compile(ast.fix_missing_locations(tree), file, "exec", dont_inherit=True)
    except SyntaxError:  # Its blocks lie too deep.
        return plain


def rest_of(
    source: bytes | str, file: str, names: tuple[str, ...], path: Path, variables: Iterable[str], later: list[ast.stmt]
) -> CodeType:
    """A function's has its `variables`, and any that an edit has added, as free ones. Its argument is for `super`."""
    tree, plain = places.parse(source), compile(source, file, "exec", dont_inherit=True)
    nesting, scope = places.nesting_of(tree, names), places.scope_of(tree, names)
    rewriter = _Rewriter(names, _drivers_in(tree), places.in_its_stead(places.block_at(scope, path), later))
    _rewrite_functions(tree, plain, but=scope)
    futures = [it for it in tree.body if isinstance(it, ast.ImportFrom) and it.module == "__future__"]
    if isinstance(scope, ast.Module):
        tree.body = [*futures, *rewriter.whole(tree.body, None, path)]
        return compile(ast.fix_missing_locations(tree), file, "exec", dont_inherit=True)
    own = list(_own_nodes(scope))
    declared = {name for it in own if isinstance(it, ast.Global) for name in it.names}
    shared = sorted({*variables, *_variables_of(scope, plain), *_block_names(), repeats.LEFT} - declared - {_SELF})
    for node in own:
        if isinstance(node, ast.Global | ast.Nonlocal):
            node.names = [PREFIX + "declared"]
            node.__class__ = ast.Global
        elif isinstance(node, ast.AnnAssign):
            node.simple = 0  # Or it could not be nonlocal.
    declarations = [ast.Nonlocal(shared), *([ast.Global(sorted(declared))] if declared else [])]
    body = [*declarations, *rewriter.whole(scope.body, [*shared, _SELF], path)]
    # It lies in what the function lay in, so that what it defines is named alike, and private names are mangled alike.
    for outer in reversed(nesting):
        text = f"class {PREFIX}: BODY" if isinstance(outer, ast.ClassDef) else f"def {PREFIX}({_SELF}): BODY"
        body = _template(text, outer, BODY=body)
        vars(body[0])["name"] = vars(outer)["name"]
    bound = [it for it in shared if it != "__class__"]
    text = f"def {PREFIX}({', '.join(bound)}):\n global {PREFIX + 'none' if names[0] in bound else names[0]}\n BODY"
    tree.body = [*futures, *_template(text, scope, BODY=body)]
    code = compile(ast.fix_missing_locations(tree), file, "exec", dont_inherit=True)
    for name in PREFIX, *names:
        code = next(it for it in code.co_consts if isinstance(it, CodeType) and it.co_name == name)
    return code


def _rewrite_functions(tree: ast.Module, plain: CodeType, but: ast.AST | None = None) -> bool:
    """Those that may drive the cluster from the script's process. Returns whether there are any."""
    nestings = list(places.definitions_in(tree))
    counts, drivers = collections.Counter(map(places.names_of, nestings)), _drivers_in(tree)
    chosen = [
        (function, names)
        for nesting in nestings
        if isinstance(function := nesting[-1], ast.FunctionDef)
        and function.name in drivers
        and function is not but
        and counts[names := places.names_of(nesting)] == 1
        and not any(map(is_remote, nesting))
        and _can_be_handed_over(function)
    ]
    for function, names in chosen:
        function.body = _Rewriter(names, drivers).whole(function.body, _variables_of(function, plain))
    return bool(chosen)


def _drivers_in(tree: ast.Module) -> set[str]:
    """The names of those that submit, get or wait, however indirectly. A `main` is taken to."""
    calls: dict[str, set[str]] = collections.defaultdict(set)
    for *_, it in places.definitions_in(tree):
        calls[vars(it)["name"]] |= {name_of(node) for node in ast.walk(it) if isinstance(node, ast.Call)}
        if handled_errors.has_get(it):
            calls[vars(it)["name"]].add("remote")
    drivers = {"remote", "wait", "main", *handled_errors.READERS} - {"map"}
    while more := {name for name, called in calls.items() if called & drivers} - drivers:
        drivers |= more
    return drivers


def _can_be_handed_over(function: ast.FunctionDef) -> bool:
    """Python itself catches errors of most special methods."""
    is_special = function.name.startswith("__") and function.name not in ("__init__", "__call__")
    return not is_special and not any(
        isinstance(it, ast.Yield | ast.YieldFrom)
        or (isinstance(it, ast.Call) and name_of(it) in _LOOKS_AT_ITS_FRAME and not _is_harmless(it))
        for it in _own_nodes(function)
    )


def _is_harmless(call: ast.Call) -> bool:
    """As `vars(settings)` and `model.eval()` are."""
    return (name_of(call), bool(call.args)) in (("vars", True), ("eval", False))


def _own_nodes(node: ast.AST) -> Iterable[ast.AST]:
    for child in ast.iter_child_nodes(node):
        yield child
        if not isinstance(child, (ast.Lambda, *places.DEFINITIONS)):
            yield from _own_nodes(child)


def _variables_of(function: ast.FunctionDef, plain: CodeType) -> list[str]:
    place = function.name, min([function.lineno, *(it.lineno for it in function.decorator_list)])
    code = next((it for it in codes_in(plain) if (it.co_name, it.co_firstlineno) == place), None)
    if not code:  # Dead code is not compiled.
        return []
    # From Python 3.12 on, a comprehension's variables are listed too, though the function may read such a global.
    read = {it.argval for it in dis.get_instructions(code) if it.opname == "LOAD_GLOBAL"}
    return [it for it in (*code.co_varnames, *code.co_cellvars, *code.co_freevars) if it not in read]


def _block_names() -> list[str]:
    return [f"{PREFIX}{depth}" for depth in range(_MAX_DEPTH)]


def _template(text: str, at: ast.AST, **parts: Any) -> list[ast.stmt]:
    """Each of the `parts` takes the place of its name: an expression, or a list of statements."""

    class Filler(ast.NodeTransformer):
        def visit_Name(self, node: ast.Name) -> Any:
            return parts.get(node.id, node)

        def visit_Expr(self, node: ast.Expr) -> Any:
            if isinstance(node.value, ast.Name) and isinstance(block := parts.get(node.value.id), list):
                return block or ast.copy_location(ast.Pass(), node)
            return self.generic_visit(node)

    tree = ast.parse(text)
    for node in (it for it in ast.walk(tree) if hasattr(it, "lineno")):
        first = vars(at)["lineno"]
        vars(node).update(lineno=first, end_lineno=first, col_offset=0, end_col_offset=0)
    return list(Filler().visit(tree).body)


class _Rewriter:
    def __init__(self, names: tuple[str, ...], drivers: set[str], mended: Collection[ast.stmt] = ()) -> None:
        self._names, self._depths, self._keeps = names, 0, drivers | repeats.TAKERS
        self._mended, self._reuses = mended, False
        """Within the statements that stand for the failed one, for that one pass."""

    def whole(self, body: list[ast.stmt], variables: list[str] | None, start: Path = ()) -> list[ast.stmt]:
        """`variables` is None for the script's own statements. With `start`, only what follows from there."""
        head = 0 if start else next((index for index, it in enumerate(body) if not _is_preamble(it)), len(body))
        if not body[head:]:
            return body
        inner = self._block(body, "body", (), start, head)
        text = f"{REST} = {repeats.DONE} = None\ntry: BODY\nexcept BaseException:\n if not {REST}: raise\n"
        if variables is None:
            text += f"if {REST}: {REST}()"
        else:
            shared = ", ".join(sorted({*variables, *_block_names()[: self._depths]}))
            if not start:  # Or an inner function would share those of the one around it.
                text = f"{' = '.join(_block_names()[: self._depths])} = None\n{text}"
            text = f"def {_CELLS}(): [{shared}]\n{text}if {REST}: return {REST}()"
        return [*body[:head], *_template(text, body[head], BODY=inner)]

    def _block(self, body: list[ast.stmt], field: str, outer: Path, start: Path = (), first: int = 0) -> list[ast.stmt]:
        first, reuses, block = start[0][1] if start else first, self._reuses, []
        for index, statement in list(enumerate(body))[first:]:
            self._reuses = reuses or (len(start) == 1 and statement in self._mended)
            block += self._statement(statement, (*outer, (field, index)), start[1:] if index == first else ())
        self._reuses = reuses
        return block

    def _inner(self, node: Any, field: str, path: Path, start: Path = ()) -> list[ast.stmt]:
        return self._block(getattr(node, field), field, path, start)

    def _statement(self, node: ast.stmt, path: Path, start: Path) -> list[ast.stmt]:
        """`start` is the place within it from which it is to go on, if it has been entered."""
        own, self._depths = f"{PREFIX}{len(path) - 1}", max(self._depths, len(path))
        if start and (isinstance(node, ast.If) or start[0][0] == "orelse"):
            return self._inner(node, start[0][0], path, start)
        if isinstance(node, _UNGUARDED):
            return [node]
        if isinstance(node, ast.For | ast.While):
            return self._loop(node, path, start, own)
        if isinstance(node, ast.With):
            (item,), body = node.items, self._inner(node, "body", path, start)
            if start:
                return _template(f"with {own}: BODY", node, BODY=body)
            text = f"{'TARGET = ' if item.optional_vars else ''}{own}.enter_context(VALUE)"
            (entering,) = _template(text, node, TARGET=item.optional_vars, VALUE=item.context_expr)
            entry = self._simple(entering, node, path)
            return _template(f"with __import__('contextlib').ExitStack() as {own}: BODY", node, BODY=[*entry, *body])
        if isinstance(node, ast.Try):
            node = copy.copy(node)
            node.body = self._inner(node, "body", path, start) or [ast.copy_location(ast.Pass(), node)]
            node.handlers = list(map(copy.copy, node.handlers))
            for handler in node.handlers:
                handler.body = [*_template(f"if {REST}: raise", handler), *handler.body]
            node.finalbody = node.finalbody and _template(f"if not {REST}: BODY", node, BODY=node.finalbody)
            return [node]
        if isinstance(node, ast.If):
            body, orelse = self._inner(node, "body", path), self._inner(node, "orelse", path)
            return self._guarded(
                [ast.copy_location(ast.If(self._test(node.test), body, orelse), node)], node.test, path
            )
        # Any other compound statement could only be begun again as a whole.
        return [node] if hasattr(node, "body") or hasattr(node, "cases") else self._simple(node, node, path)

    def _loop(self, node: ast.For | ast.While, path: Path, start: Path, own: str) -> list[ast.stmt]:
        parts = {"BODY": self._inner(node, "body", path), "ELSE": self._inner(node, "orelse", path)}
        parts["REST"], first = self._inner(node, "body", path, start) if start else [], f"{PREFIX}first{len(path)}"
        going_on = f" if {first}:\n  {first} = False\n  REST\n  continue\n" if start else ""
        if isinstance(node, ast.While):
            text = f"{first} = True\nwhile {first} or TEST:\n" if start else "while TEST:\n"
            loop = _template(f"{text}{going_on} BODY\nelse: ELSE", node, TEST=self._test(node.test), **parts)
            return self._guarded(loop, node.test, path)
        if start:
            items = f"__import__('itertools').chain([None], {own})"
            text = f"{first} = True\nfor {PREFIX}item in {items}:\n{going_on} TARGET = {PREFIX}item\n"
            return self._releasing(own, _template(f"{text} BODY\nelse: ELSE", node, TARGET=node.target, **parts))
        (entry,) = _template(f"{own} = __import__('builtins').iter(ITEMS)", node, ITEMS=node.iter)
        loop = _template(f"for TARGET in {own}: BODY\nelse: ELSE", node, TARGET=node.target, **parts)
        return [*self._simple(entry, node, path), *self._releasing(own, loop)]

    def _releasing(self, iterator: str, loop: list[ast.stmt]) -> list[ast.stmt]:
        """A generator is closed as its loop is left, also by an error."""
        return _template(f"try: BODY\nfinally:\n if not {REST}: {iterator} = None", loop[0], BODY=loop)

    def _listing(self, node: _Node) -> _Node:
        return repeats.listing(node, self._keeps, reuses=self._reuses)

    def _test(self, test: ast.expr) -> ast.expr:
        (line,) = _template(f"({repeats.DONE} := [], TEST)[1]", test, TEST=self._listing(test))
        return vars(line)["value"]  # type: ignore[no-any-return]

    def _simple(self, node: ast.stmt, heading: ast.stmt, path: Path) -> list[ast.stmt]:
        body = _template(f"{repeats.DONE} = []\nBODY\n{repeats.DONE} = None", node, BODY=[self._listing(node)])
        return self._guarded(body, heading, path)

    def _guarded(self, body: list[ast.stmt], heading: ast.stmt | ast.expr, path: Path) -> list[ast.stmt]:
        """An error that is not from the lines of the `heading` has come from a block within, and is let pass."""
        arguments = f"{self._names}, {path}, {heading.end_lineno}, {_CELLS if self._names else None}"
        arguments += f", {repeats.DONE}, {repeats.LEFT if self._reuses else None}"
        text = f"try: BODY\nexcept Exception:\n {REST} = {REST} or {_HOLD}({arguments})\n raise"
        return _template(text, heading, BODY=body)


def _is_preamble(statement: ast.stmt) -> bool:
    is_text = isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Constant)
    return is_text or (isinstance(statement, ast.ImportFrom) and statement.module == "__future__")
