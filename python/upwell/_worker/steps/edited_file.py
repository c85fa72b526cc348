"""Gives the functions, classes and variables that a file has made its present source, or says what is left out."""

from __future__ import annotations

import ast
import contextlib
import importlib
import linecache
import os
import sys
from collections.abc import Callable, Iterator
from importlib.util import decode_source
from types import CodeType, FunctionType
from typing import Any

from upwell._core import script_classes
from upwell._core.sources import importer, ownership

_Namespace = dict[str, Any]
_DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef
_IMPORTS = ast.Import, ast.ImportFrom
_CONSTANT_PARTS = ast.Constant, ast.Tuple, ast.UnaryOp, ast.BinOp, ast.unaryop, ast.operator, ast.Load


class EditedFile:
    def __init__(
        self, file: str, before: bytes | None, source: bytes, on_omission: Callable[[str], None] | None = None
    ) -> None:
        """`before` is None for a script whose source has not been kept. `on_omission` is for a job that goes on, whose
        running functions are expected to end as they began."""
        self._file, self._before, self._source, self._on_omission = file, before, source, on_omission

    def apply(self, functions: list[FunctionType], classes: list[type], *, is_loaded: bool) -> None:
        """`is_loaded` says that its module, if that is here, was made from the source before."""
        module = next((it for it in list(sys.modules.values()) if ownership.file_of(it) == self._file), None)
        if not (functions or module):
            return
        try:
            tree = ast.parse(self._source, self._file)
            new = list(codes_in(importer.compiled(self._source, self._file)))
        except SyntaxError as error:
            _say(f"{self._file} does not compile: {error}")
            os._exit(1)
        lines = decode_source(self._source).splitlines(keepends=True)
        linecache.cache[self._file] = len(self._source), None, lines, self._file
        old_tree = None if self._before is None else ast.parse(self._before)
        old = list(codes_in(importer.compiled(self._before, self._file))) if self._before else []
        copies = {
            id(it.__globals__): it.__globals__ for it in functions if it.__globals__.get("__file__") == self._file
        }
        if old_tree is None:
            _say(f"{self._file} has been edited. Only what is within its functions is run as it is now.")
        else:
            stale = vars(module) if module and is_loaded else None
            with self._trying("its variables and new definitions"):
                self._update_module(old_tree, tree, stale, list(copies.values()), classes)
        for function in functions:
            with self._trying(function.__qualname__):
                former, function.__code__ = function.__code__, _successor(function.__code__, old, new)
                if old_tree:
                    _update_defaults(function, _node_of(former, old_tree), _node_of(function.__code__, tree))
        for frame in () if self._on_omission else sys._current_frames().values():
            while frame := frame.f_back:  # type: ignore[assignment]
                if frame.f_code.co_filename == self._file and frame.f_code not in new:
                    self._leave_out(frame.f_code.co_name, "it was running when the snapshot was taken")

    def _update_module(
        self, old: ast.Module, new: ast.Module, stale: _Namespace | None, copies: list[_Namespace], classes: list[type]
    ) -> None:
        name = (stale or copies[0])["__name__"]
        changed = _changed(old.body, new.body)
        if name not in script_classes.MODULES:
            variables = stale or vars(importlib.import_module(name))
            if stale:
                self._run(changed, variables, variables)
            for copy in (it for it in copies if it is not variables):
                copy.update(variables | copy | {it: variables[it] for it in names_in(changed) if it in variables})
        elif self._on_omission:
            for variables in {id(it): it for it in (*copies, *([stale] if stale else []))}.values():
                self._run(_lacking(old, new, variables), variables, variables)
        else:
            raise LookupError("it is a script")
        for path, old_class, new_class in _classes_in(old.body, new.body):
            for cls in (it for it in classes if (vars(it).get("__module__"), it.__qualname__) == (name, path)):
                scope = dict(vars(cls))
                self._run(changed := _changed(old_class.body, new_class.body), _globals_of(cls) or variables, scope)
                for attribute in names_in(changed) & scope.keys():
                    setattr(cls, attribute, scope[attribute])
                if stale and new_class.decorator_list and _variables_in(changed):  # as a dataclass's defaults
                    self._leave_out(path, "its decorator has used the former values")

    def _run(self, statements: list[ast.stmt], variables: _Namespace, scope: _Namespace) -> None:
        exec(compile(ast.Module(statements, []), self._file, "exec", dont_inherit=True), variables, scope)

    @contextlib.contextmanager
    def _trying(self, what: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._leave_out(what, str(error))

    def _leave_out(self, what: str, why: str) -> None:
        say = self._on_omission or _say
        say(f"the edit of {self._file} is left out of {what}, whose lines may be shown wrongly: {why}")


def repeatable_in(script: ast.Module) -> list[ast.stmt]:
    """Those of its statements that give the same in any process: imports, plain functions and constants."""

    def is_plain(node: ast.stmt) -> bool:
        if isinstance(node, ast.Assign | ast.AnnAssign | ast.Expr) and node.value:
            return all(isinstance(it, _CONSTANT_PARTS) for it in ast.walk(node.value))
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and not node.decorator_list
        return is_function or isinstance(node, ast.Import | ast.ImportFrom)

    rebound = names_in([it for it in script.body if not is_plain(it)])
    rebound |= {name for it in ast.walk(script) if isinstance(it, ast.Global) for name in it.names}
    return [it for it in script.body if is_plain(it) and rebound.isdisjoint(names_in([it]))]


def _lacking(old: ast.Module, new: ast.Module, variables: _Namespace) -> list[ast.stmt]:
    """What is to be run for one copy of a script's globals, which has only those that its functions had named."""
    repeatable, former = repeatable_in(new), set(map(ast.dump, old.body))
    chosen = [it for it in _changed(old.body, new.body) if it in repeatable]
    users: list[ast.stmt] = [it for it in new.body if isinstance(it, _DEFINITIONS) and ast.dump(it) not in former]
    while users:
        wanted = set().union(*map(names_read_in, users)) - variables.keys()
        users = [it for it in repeatable if it not in chosen and wanted & names_in([it])]
        chosen += users
    return sorted(chosen, key=lambda it: it.lineno)


def changed_variables(old: ast.Module, new: ast.Module) -> set[str]:
    """Those that it had, and that have other values now."""
    before, now = ([it for it in _variables_in(tree.body) if not isinstance(it, _IMPORTS)] for tree in (old, new))
    return names_in(_changed(before, now)) & names_in(before)


def parses(source: bytes) -> bool:
    return bool(source) and any(_variables_of({"": (source, source)}))


def report_derived(versions: dict[str, tuple[bytes, bytes]]) -> None:
    for text in stale_uses(versions):
        _say(text)


def stale_uses(versions: dict[str, tuple[bytes, bytes]]) -> Iterator[str]:
    """Takes each file's source before and now. A statement that is the same is not run again, since it may have made
    state, so what it has computed or imported from an edited variable stays as it was."""
    edited = set[str]()
    for file, (old, new) in _variables_of({file: both for file, both in versions.items() if both[0] != both[1]}):
        names = names_in(changed := _changed(old, new))
        # A name that it only now imports is nothing that others have used.
        edited |= names - (names_in([it for it in changed if isinstance(it, _IMPORTS)]) - names_in(old))
        for name in sorted(names_in(_changed(new, old)) - names):
            yield f"the edit of {file} may be left out of {name}, which a statement that is gone had set"
    words = [name.encode() for name in edited]  # Parsing all of a large project would take a minute.
    for file, (old, new) in _variables_of({file: it for file, it in versions.items() if any(map(it[1].count, words))}):
        changed = _changed(old, new)
        for statement in (it for it in new if it not in changed and edited & names_read_in(it)):
            yield f"an edit may be left out of what line {statement.lineno} of {file} had made of the former value"


def _variables_of(versions: dict[str, tuple[bytes, bytes]]) -> Iterator[tuple[str, list[list[ast.stmt]]]]:
    """In both sources of each file, if they parse."""
    for file, both in versions.items():
        with contextlib.suppress(SyntaxError, ValueError):
            yield file, [_variables_in(ast.parse(it).body) for it in both]


def _variables_in(body: list[ast.stmt]) -> list[ast.stmt]:
    """Those of classes too, but no definitions."""
    inner = [it for node in body if isinstance(node, ast.ClassDef) for it in _variables_in(node.body)]
    return inner + [it for it in body if not isinstance(it, _DEFINITIONS)]


def names_read_in(statement: ast.stmt) -> set[str]:
    nodes = list(ast.walk(statement))
    loaded = {it.id for it in nodes if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Load)}
    attributes = {it.attr for it in nodes if isinstance(it, ast.Attribute)}
    return loaded | attributes | {name.name for it in nodes if isinstance(it, ast.ImportFrom) for name in it.names}


def _say(text: str) -> None:
    os.write(2, f"upwell: {text}\n".encode(errors="replace"))


def codes_in(code: CodeType) -> Iterator[CodeType]:
    for inner in (it for it in code.co_consts if type(it) is CodeType):
        yield inner
        yield from codes_in(inner)


def _successor(code: CodeType, old: list[CodeType], new: list[CodeType]) -> CodeType:
    """Namesakes, such as lambdas, go by their order, or else by their lines."""
    old, new = ([it for it in codes if name_of(it) == name_of(code)] for codes in (old, new))
    if len(old) == len(new) and code in old:
        return new[old.index(code)]
    if len(new) != 1:
        new = [it for it in new if it == code] or [it for it in new if it.co_firstlineno == code.co_firstlineno]
    if len(new) != 1:
        raise LookupError("the file has no one function of that name")
    return new[0]


def name_of(code: CodeType) -> str:
    return getattr(code, "co_qualname", code.co_name)  # Python 3.10 lacks that.


def _node_of(code: CodeType, tree: ast.Module) -> ast.arguments | None:
    for node in ast.walk(tree):
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
            first_line = min(it.lineno for it in (node, *node.decorator_list))
            if (node.name, first_line) == (code.co_name, code.co_firstlineno):
                return node.args
    return None


def _update_defaults(function: FunctionType, old: ast.arguments | None, new: ast.arguments | None) -> None:
    def value_of(node: ast.expr) -> Any:
        return eval(ast.unparse(node), function.__globals__)

    if old and new and ast.dump(old) != ast.dump(new):
        function.__defaults__ = tuple(map(value_of, new.defaults)) or None
        keywords = zip(new.kwonlyargs, new.kw_defaults, strict=True)
        function.__kwdefaults__ = {name.arg: value_of(node) for name, node in keywords if node} or None


def _changed(old: list[ast.stmt], new: list[ast.stmt]) -> list[ast.stmt]:
    """But for the definitions that were there, which are updated in place."""
    known = set(map(_key_of, old))
    return [it for it in new if _key_of(it) not in known]


def _key_of(statement: ast.stmt) -> object:
    if isinstance(statement, _DEFINITIONS):
        return statement.name, *map(ast.dump, (*statement.decorator_list, *getattr(statement, "bases", ())))
    return ast.dump(statement)


def names_in(statements: list[ast.stmt]) -> set[str]:
    """Those that they bind or change."""
    names = set()
    for statement in statements:
        for node in [statement] if isinstance(statement, _DEFINITIONS) else ast.walk(statement):
            if isinstance(node, _DEFINITIONS):
                names.add(node.name)
            elif isinstance(node, ast.alias):
                names.add((node.asname or node.name).partition(".")[0])
            elif isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
                names.add(node.id)
            elif isinstance(node, ast.Subscript | ast.Attribute) and isinstance(node.ctx, ast.Store):
                names.update(it.id for it in ast.walk(node.value) if isinstance(it, ast.Name))
    return names


def _classes_in(old: list[ast.stmt], new: list[ast.stmt]) -> Iterator[tuple[str, ast.ClassDef, ast.ClassDef]]:
    """Those that both have, each with its qualified name."""
    earlier = {it.name: it for it in old if isinstance(it, ast.ClassDef)}
    for node in (it for it in new if isinstance(it, ast.ClassDef) and it.name in earlier):
        yield node.name, earlier[node.name], node
        for path, *both in _classes_in(earlier[node.name].body, node.body):
            yield f"{node.name}.{path}", both[0], both[1]


def _globals_of(cls: type) -> _Namespace | None:
    methods = (it for it in vars(cls).values() if type(it) is FunctionType and it.__module__ == cls.__module__)
    return next((it.__globals__ for it in methods), None)
