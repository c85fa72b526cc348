"""Gives the functions, classes and variables that a file has made its present source, or says what is left out."""

from __future__ import annotations

import ast
import contextlib
import copy
import dis
import functools
import importlib
import linecache
import os
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from importlib.util import decode_source
from types import CodeType, FunctionType
from typing import Any

from upwell._core import script_classes
from upwell._core.sources import importer, ownership
from upwell._worker.steps.successors import codes_in, misfit_of, pairs_in

_Namespace = dict[str, Any]
_DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef
_IMPORTS = ast.Import, ast.ImportFrom
_CONSTANT_PARTS = ast.Constant, ast.Tuple, ast.UnaryOp, ast.BinOp, ast.unaryop, ast.operator, ast.Load
_OF_ANY_CLASS = {
    "__module__",
    "__qualname__",
    "__dict__",
    "__firstlineno__",
    "__static_attributes__",
    "__classdictcell__",
}
_OF_ANY_CLASS |= {"__annotations__", "__annotate_func__"}


class EditedFile:
    """What has taken the edit already is left as it is, so it may be applied to all that arrives by value."""

    def __init__(
        self,
        file: str,
        before: bytes | None,
        source: bytes,
        on_omission: Callable[[str], None] | None = None,
        *,
        is_script: bool = False,
    ) -> None:
        """`before` is None for a script whose source has not been kept. `on_omission` is for a job that goes on, whose
        running functions are expected to end as they began."""
        self.file, self._before, self._source, self._on_omission = file, before, source, on_omission
        self._is_script = is_script

    def loaded_modules(self) -> list[_Namespace]:
        """Their globals. A script may have been imported too."""
        found = (vars(it) for it in list(sys.modules.values()) if self._is_own(ownership.file_of(it)))
        return list({id(it): it for it in found}.values())

    def _is_own(self, path: object) -> bool:
        return type(path) is str and path.endswith(os.path.basename(self.file)) and importer.absolute(path) == self.file

    @functools.cached_property
    def _tree(self) -> ast.Module:
        return parsed(self._source, self.file)

    @functools.cached_property
    def _old_tree(self) -> ast.Module | None:
        return None if self._before is None else parsed(self._before, self.file)

    @functools.cached_property
    def _code(self) -> CodeType:
        try:
            return importer.compiled(self._source, self.file)
        except SyntaxError as error:
            say(f"{self.file} does not compile: {error}")
            os._exit(1)

    @functools.cached_property
    def _new(self) -> dict[object, CodeType]:
        return {_identity_of(it): it for it in codes_in(self._code)}

    @functools.cached_property
    def _successors(self) -> dict[object, CodeType | None]:
        old = importer.compiled(self._before or b"", self.file)
        return {_identity_of(code): successor for _, code, successor in pairs_in(old, self._code)}

    @functools.cached_property
    def _unique(self) -> dict[tuple[str, ...], CodeType]:
        found = [(names, code) for names, code, _ in pairs_in(self._code, None)]
        counts = Counter(names for names, _ in found)
        return {names: code for names, code in found if counts[names] == 1}

    @functools.cached_property
    def _changed(self) -> list[ast.stmt]:
        return changed_in(self._old_tree.body, self._tree.body) if self._old_tree else []

    @functools.cached_property
    def _signatures(self) -> list[dict[tuple[str, int], ast.arguments]]:
        """Before and now, by the name and the first line of their code."""
        functions = ast.FunctionDef, ast.AsyncFunctionDef
        found = [
            [it for it in ast.walk(tree or ast.Pass()) if isinstance(it, functions)]
            for tree in (self._old_tree, self._tree)
        ]
        return [
            {(it.name, min(each.lineno for each in (it, *it.decorator_list))): it.args for it in part} for part in found
        ]

    def has_replaced(self, code: CodeType) -> bool:
        return self._is_own(code.co_filename) and _identity_of(code) not in self._new

    def apply(self, functions: list[FunctionType], classes: list[type], stale: list[_Namespace]) -> None:
        """`stale` has the globals of its modules that have been made from the source before."""
        if not ((functions or stale or classes) and self._code):
            return
        formers = [it.__code__ for it in functions]
        for function in functions:
            with self._trying(function.__qualname__):
                function.__code__ = self._successor_of(function)
        lines = decode_source(self._source).splitlines(keepends=True)
        linecache.cache[self.file] = len(self._source), None, lines, self.file
        for variables in stale:
            self._update_globals(variables, is_whole=True)
        copies = {
            id(it.__globals__): it.__globals__ for it in functions if self._is_own(it.__globals__.get("__file__"))
        }
        for variables in (it for it in copies.values() if all(it is not each for each in stale)):
            self._update_globals(variables, is_whole=False)
        for path, old, new in self._edited_classes:
            for cls in (it for it in classes if it.__qualname__ == path):
                if home := self._globals_of(cls, [*stale, *copies.values()]):
                    with self._trying(path):
                        self._update_class(cls, old, new, home, is_stale=bool(stale))
        for function, former in zip(functions, formers, strict=True):
            with self._trying(function.__qualname__):
                self._update_defaults(function, former)
        if self._old_tree is None:
            say(f"{self.file} has been edited. Only what is within its functions is run as it is now.")
        for frame in () if self._on_omission else sys._current_frames().values():
            while frame := frame.f_back:  # type: ignore[assignment]
                if self.has_replaced(frame.f_code):
                    self._leave_out(frame.f_code.co_name, "it was running when the snapshot was taken")

    def _successor_of(self, function: FunctionType) -> CodeType:
        """Its name serves if it is of another version, or has been compiled otherwise, as a script's are."""
        code, names = function.__code__, tuple(it for it in _name_of(function).split(".") if it != "<locals>")
        is_nameless = names[-1] != code.co_name or (self._on_omission and code.co_name == "<lambda>")
        namesake = None if is_nameless else self._unique.get(names)
        successor = self._successors.get(known := _identity_of(code), self._new.get(known, namesake))
        why = misfit_of(code, successor) if successor else "the file has no one function of that name"
        if why and (successor or not self._on_omission):  # A job's edit may take away only what nothing calls.
            raise LookupError(why)
        return successor if successor and not why else code

    def _update_globals(self, variables: _Namespace, *, is_whole: bool) -> None:
        """Those that have come by value are only the ones that their functions had named."""
        if self._old_tree is None:
            return
        if (name := variables["__name__"]) in script_classes.MODULES:
            if self._on_omission:
                self._run_each(self._lacking(variables), variables)
            else:
                self._leave_out("its variables and new definitions", "it is a script")
        elif is_whole:
            self._run_each(self._changed, variables)
        elif wanted := (self._names_read - variables.keys()) | (self._rebound & variables.keys()):
            with self._trying("its variables and new definitions"):
                module = vars(importlib.import_module(name))
                variables.update({it: module[it] for it in sorted(wanted) if it in module})

    @functools.cached_property
    def _rebound(self) -> set[str]:
        return names_in(self._changed) & names_in(self._old_tree.body if self._old_tree else [])

    @functools.cached_property
    def _names_read(self) -> set[str]:
        """Its new globals, and those that its edited definitions name."""
        former = set(map(ast.dump, self._old_tree.body if self._old_tree else []))
        edited = (it for it in self._tree.body if isinstance(it, _DEFINITIONS) and ast.dump(it) not in former)
        return {name for it in edited for name in globals_in(it)} & names_in(self._tree.body) | names_in(self._changed)

    @functools.cached_property
    def _repeatable(self) -> list[ast.stmt]:
        return repeatable_in(self._tree)

    def _lacking(self, variables: _Namespace) -> list[ast.stmt]:
        """What is to be run for a script's globals."""
        chosen = [it for it in self._repeatable if it in self._changed and not isinstance(it, _DEFINITIONS)]
        wanted = self._names_read
        while more := [
            it for it in self._repeatable if it not in chosen and (wanted - variables.keys()) & names_in([it])
        ]:
            chosen += more
            wanted = set().union(*map(globals_in, more))
        return sorted(chosen, key=self._tree.body.index)

    def _run_each(self, statements: list[ast.stmt], variables: _Namespace) -> None:
        for statement in statements:
            with self._trying(f"line {statement.lineno}"):
                self._run(statement, variables, variables)
                if isinstance(statement, ast.FunctionDef) and not statement.decorator_list:
                    variables[statement.name].__code__ = self._successor_of(variables[statement.name])

    def _globals_of(self, cls: type, known: list[_Namespace]) -> _Namespace | None:
        """If it is of this file. One that has come by value has a copy, unless it has no methods."""
        methods = (it for it in vars(cls).values() if type(it) is FunctionType)
        found = [it.__globals__ for it in methods if it.__globals__.get("__name__") == cls.__module__]
        if not found and self._is_script and cls.__module__ in script_classes.MODULES:
            self._update_globals(
                variables := next(iter(known), {"__name__": cls.__module__, "__file__": self.file}), is_whole=False
            )
            return variables
        variables = found[0] if found else getattr(sys.modules.get(cls.__module__), "__dict__", {})
        return variables if self._is_own(variables.get("__file__")) else None

    @functools.cached_property
    def _edited_classes(self) -> list[tuple[str, ast.ClassDef, ast.ClassDef]]:
        both = _classes_in(self._old_tree.body if self._old_tree else [], self._tree.body)
        return [(path, old, new) for path, old, new in both if changed_in(old.body, new.body)]

    def _update_class(
        self, cls: type, old: ast.ClassDef, new: ast.ClassDef, variables: _Namespace, *, is_stale: bool
    ) -> None:
        """The statements run in a class's body, for the sake of `super()` and of private names."""
        known, present = names_in(old.body), dict(vars(cls))
        changed = changed_in(old.body, new.body)
        if not (due := [it for it in changed if names_in([it]) & known or names_in([it]) - present.keys()]):
            return

        def fill(_name: str, _bases: object, scope: _Namespace) -> type:
            if cell := scope.pop("__classcell__", None):
                cell.cell_contents = cls
            for name, value in scope.items():
                if present.get(name, present) is not value and name not in _OF_ANY_CLASS:
                    setattr(cls, name, value)
                    getattr(type(value), "__set_name__", lambda *_: None)(value, cls, name)
            return cls

        vars(fill)["__prepare__"] = lambda *_: {it: present[it] for it in present.keys() - _OF_ANY_CLASS}
        body = copy.copy(new)
        body.bases, body.decorator_list, body.body = [], [], due
        body.keywords = [ast.keyword("metaclass", ast.Name("fill", ast.Load()))]
        self._run(body, variables, {"fill": fill})
        if is_stale and new.decorator_list and _variables_in(changed) and not self._on_omission:
            self._leave_out(cls.__qualname__, "its decorator has used the former values")  # as a dataclass's defaults

    def _update_defaults(self, function: FunctionType, former: CodeType) -> None:
        """One that is written as it was keeps its value, which may have state."""
        old, new = (
            it.get((code.co_name, code.co_firstlineno))
            for it, code in zip(self._signatures, (former, function.__code__), strict=True)
        )
        if not (old and new) or ast.dump(old) == ast.dump(new):
            return
        positional = reversed(former.co_varnames[: former.co_argcount])
        values = dict(zip(positional, reversed(function.__defaults__ or ()), strict=False)) | (
            function.__kwdefaults__ or {}
        )
        before = {name: ast.dump(it) for name, it in defaults_in(old).items()}
        now = {
            name: values[name]
            if name in values and before.get(name) == ast.dump(it)
            else eval(ast.unparse(it), function.__globals__)
            for name, it in defaults_in(new).items()
        }
        function.__kwdefaults__ = {it.arg: now.pop(it.arg) for it in new.kwonlyargs if it.arg in now} or None
        function.__defaults__ = tuple(now.values()) or None

    def _run(self, statement: ast.stmt, variables: _Namespace, scope: _Namespace) -> None:
        futures = [it for it in self._tree.body if isinstance(it, ast.ImportFrom) and it.module == "__future__"]
        tree = ast.fix_missing_locations(ast.Module([*futures, statement], []))
        exec(compile(tree, self.file, "exec", dont_inherit=True), variables, scope)

    @contextlib.contextmanager
    def _trying(self, what: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._leave_out(what, str(error))

    def _leave_out(self, what: str, why: str) -> None:
        (self._on_omission or say)(
            f"the edit of {self.file} is left out of {what}, whose lines may be shown wrongly: {why}"
        )


def parsed(source: bytes, file: str = "") -> ast.Module:
    """Each of its own imports has one name."""
    tree, body = ast.parse(source, file), []
    for statement in tree.body:
        for alias in statement.names if isinstance(statement, _IMPORTS) else [None]:
            body.append(part := copy.copy(statement))
            vars(part).update({"names": [alias]} if alias else {})
    tree.body = body
    return tree


def defaults_in(arguments: ast.arguments) -> dict[str, ast.expr]:
    positional = [*arguments.posonlyargs, *arguments.args]
    pairs = [*zip(positional[len(positional) - len(arguments.defaults) :], arguments.defaults, strict=True)]
    return {name.arg: it for name, it in [*pairs, *zip(arguments.kwonlyargs, arguments.kw_defaults, strict=True)] if it}


def is_constant(value: ast.expr) -> bool:
    return all(isinstance(it, _CONSTANT_PARTS) for it in ast.walk(value))


def repeatable_in(script: ast.Module) -> list[ast.stmt]:
    """Those of its statements that give the same in any process: imports, plain functions and constants."""

    def is_plain(node: ast.stmt) -> bool:
        if isinstance(node, ast.Assign | ast.AnnAssign | ast.Expr) and node.value:
            return is_constant(node.value)
        is_function = isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and not node.decorator_list
        return is_function or isinstance(node, ast.Import | ast.ImportFrom)

    rebound = names_in([it for it in script.body if not is_plain(it)])
    rebound |= {name for it in ast.walk(script) if isinstance(it, ast.Global) for name in it.names}
    return [it for it in script.body if is_plain(it) and rebound.isdisjoint(names_in([it]))]


def globals_in(statement: ast.stmt) -> set[str]:
    """Those that its functions read as they run."""
    code = compile(ast.Module([statement], []), "", "exec", dont_inherit=True)
    uses = (it for inner in codes_in(code) for it in dis.get_instructions(inner))
    return {it.argval for it in uses if it.opname in ("LOAD_GLOBAL", "LOAD_NAME")}


def parses(source: bytes) -> bool:
    try:
        ast.parse(source)
    except (SyntaxError, ValueError):
        return False
    return True


def _variables_in(body: list[ast.stmt]) -> list[ast.stmt]:
    """Those of classes too, but no definitions."""
    inner = [it for node in body if isinstance(node, ast.ClassDef) for it in _variables_in(node.body)]
    return inner + [it for it in body if not isinstance(it, _DEFINITIONS)]


def names_read_in(statement: ast.stmt) -> set[str]:
    nodes = list(ast.walk(statement))
    loaded = {it.id for it in nodes if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Load)}
    attributes = {it.attr for it in nodes if isinstance(it, ast.Attribute)}
    return loaded | attributes | {name.name for it in nodes if isinstance(it, ast.ImportFrom) for name in it.names}


def say(text: str) -> None:
    os.write(2, f"upwell: {text}\n".encode(errors="replace"))


def _identity_of(code: CodeType) -> object:
    """Python takes two classes' methods for equal, if they have the same text at the same line."""
    return getattr(code, "co_qualname", ""), code


def _name_of(function: FunctionType) -> str:
    return getattr(function.__code__, "co_qualname", function.__qualname__)  # Python 3.10 lacks that.


def changed_in(old: list[ast.stmt], new: list[ast.stmt]) -> list[ast.stmt]:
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
