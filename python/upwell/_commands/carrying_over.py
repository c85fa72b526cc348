"""The kinds of edit that a job under way can take exactly. Any other is an obstacle. See journal/mending.md.

It goes by the job's sources, before any process has taken the edit. A doubt counts against that.
"""

from __future__ import annotations

import ast
import builtins
import contextlib
import re
from collections import Counter
from collections.abc import Iterable, Iterator

from upwell._commands.reentry import places, repeats
from upwell._core.pauses import Place
from upwell._worker.steps import edited_file, successors
from upwell._worker.steps.edited_file import names_in
from upwell._worker.steps.syntax_trees import (
    Definition,
    Function,
    Scope,
    Sources,
    is_remote,
    is_remote_code,
    module_name_of,
    name_of,
    names_of,
    parent_of,
    scopes_of,
)
from upwell._worker.steps.uses import CONSTRUCTORS, Kind, Name, Progress, Uses

_Obstacle = tuple[ast.AST, str]
_Key = tuple[tuple[str, ...], int]
"""Of a definition: its names, and how many namesakes come before it."""
_LATE_SPECIAL_METHODS = {f"__{it}__" for it in ("call", "len", "repr", "str", "getitem", "iter", "contains")}
"""Python heeds these as well when a class is given them later."""
_PLAIN_BASES = "object", "ABC", "Module", "Env", "Wrapper", "Dataset", "IterableDataset", "Exception"
"""Of libraries. They make nothing of a subclass's variables."""
_READERS = "get", "items", "keys", "values", "index", "count"
_BRIEF_TAKERS = "sorted", "sort", "min", "max", "map", "filter", "reduce", "tree_map"


def obstacles_to(had: dict[str, bytes], now: dict[str, bytes], script: str, progress: Progress) -> list[str]:
    """Takes the sources of all the job's files, before and after. Each obstacle has its file and its line."""
    before, after = Sources(had, script), Sources(had | now, script)
    uses, found = Uses(before, progress), []
    for path in (it for it in now if it in had and now[it] != had[it] and edited_file.parses(had[it])):
        edit = _Edit(path, before, after, uses, progress)
        found += [f"{path}:{vars(node)['lineno']}: {why}" for node, why in edit.obstacles()]
        if (place := progress.place) and place.file == path:
            found += [f"{path}: {why}" for why in _of_place(place, now[path])]
    return list(dict.fromkeys(found))


class _Edit:
    """Of one file."""

    def __init__(self, path: str, before: Sources, after: Sources, uses: Uses, progress: Progress) -> None:
        self._before, self._after, self._uses, self._progress = before, after, uses, progress
        self._old, self._new, self._is_script = before[path], after[path], path == before.script
        self._was, self._now = _definitions_in(self._old.tree), _definitions_in(self._new.tree)

    def obstacles(self) -> Iterator[_Obstacle]:
        yield from self._of_body(self._old.tree, self._new.tree)
        for key in (it for it in self._was if it in self._now):
            old, new = self._was[key], self._now[key]
            yield from ((new, f"{'.'.join(key[0])}: {why}") for why in self._of_definition(old, new))
            if isinstance(old, ast.ClassDef) and isinstance(new, ast.ClassDef):
                yield from self._of_body(old, new)
        yield from self._of_code()

    def _of_definition(self, old: Definition, new: Definition) -> Iterator[str]:
        if ast.dump(old) == ast.dump(new):
            return
        if _differ(old.decorator_list, new.decorator_list):
            yield "its decorators have been applied already"
        elif isinstance(old, ast.ClassDef) or isinstance(new, ast.ClassDef):
            if _differ(*([*getattr(it, "bases", [it]), *getattr(it, "keywords", [])] for it in (old, new))):
                yield "its instances keep the bases that it had"
        elif self._progress.is_running(self._old, old) and not self._progress.has_raised_in(self._old, old):
            yield "the script may be in the middle of it"
        elif _outline_of(old, is_whole=True) != _outline_of(new, is_whole=True):
            yield from self._of_function(old, new)

    def _of_function(self, old: Function, new: Function) -> Iterator[str]:
        if is_remote_code(new) and _parameters_of(old) != _parameters_of(new):
            yield "its callers keep the parameters that it had"
        before = {name: ast.dump(it) for name, it in edited_file.defaults_in(old.args).items()}
        for name, default in edited_file.defaults_in(new.args).items():
            if before.get(name) != ast.dump(default) and not edited_file.is_constant(default):
                yield f"the default of {name} is computed as the function is defined. Make it a constant"
        if self._is_script:
            yield from self._unless_defined(top := names_of(old)[0])
            if self._uses.may_travel(Name.of(self._old, old)):
                yield from self._unsent_for(self._now[(top,), 0], top)
        yield from filter(None, [self._uses.obstacle_to(Name.of(self._old, old))])

    def _unsent_for(self, function: ast.stmt, top: str) -> Iterator[str]:
        """A definition of the script has come with those of its globals that it had named. Of any others, a process can
        make the imports, the constants and the plain functions."""
        sent = edited_file.names_read_in(self._was[(top,), 0]) | {top}
        repeatable = {name: it for it in edited_file.repeatable_in(self._new.tree) for name in names_in([it])}
        wanted = sorted(edited_file.globals_in(function) - sent)
        for name in wanted:
            if name in repeatable:
                wanted += sorted(edited_file.globals_in(repeatable[name]) - sent - set(wanted))
            elif name in names_in(self._new.tree.body):
                yield f"the script's {name} was not sent with it"

    def _unless_defined(self, name: str) -> Iterator[str]:
        """The script's own statements go on as they were, unless it has raised among them."""
        is_bound = not self._is_script or self._progress.bound is None or name in self._progress.bound
        if not (is_bound or self._progress.has_raised_in(self._old, self._old.tree)):
            yield "the script may be yet to define it, which it would do as before"

    def _of_code(self) -> Iterator[_Obstacle]:
        """A function that exists keeps its closure, and must be told from its namesakes."""
        texts = (it.texts[self._old.path] for it in (self._before, self._after))
        old, new = (compile(it, "", "exec", dont_inherit=True) for it in texts)
        for names, code, successor in successors.pairs_in(old, new):
            lambdas = (
                [it for it in ast.walk(self._old.tree) if isinstance(it, ast.Lambda)] if names[-1] == "<lambda>" else []
            )
            nodes = [
                it
                for it in (*lambdas, *self._old.by_word.get(names[-1], ()))
                if _first_line_of(it) == code.co_firstlineno
            ]
            why = (
                successors.misfit_of(code, successor) if successor else "it cannot be told which function stands for it"
            )
            is_gone = not successor and not lambdas and (names, 0) not in self._now
            for node in nodes if why else ():
                is_inner = isinstance(node, ast.Lambda) or isinstance(scopes_of(node)[0], Function)
                if _may_last(node) if is_inner else not is_gone:
                    yield node, f"{'.'.join(names)}: {why}"

    def _of_body(self, old: ast.Module | ast.ClassDef, new: ast.Module | ast.ClassDef) -> Iterator[_Obstacle]:
        """What has run as the file was imported."""
        was, now = (self._statements_of(it) for it in (old, new))
        gone, added = _unmatched(was, now), _unmatched(now, was)
        if added and isinstance(old, ast.ClassDef):
            yield from ((new, f"{old.name}: {why}") for why in self._unless_defined(names_of(old)[0]))
        for statement in added:
            yield from ((statement, why) for why in self._of_new_statement(statement, old, new, gone))
        rebound = names_in(added)
        for statement in (it for it in gone if not (names_in([it]) and names_in([it]) <= rebound)):
            yield from (
                (statement, f"{why} (the line is as it was before)") for why in self._of_gone_statement(statement, old)
            )
        kept = [
            [it for it in part if it not in other and not isinstance(it, Function)]
            for part, other in ((was, gone), (now, added))
        ]
        former, present = ([it for it in part if not isinstance(it, ast.Import | ast.ImportFrom)] for part in kept)
        moved = (b for a, b in zip(former, present, strict=True) if _outline_of(a) != _outline_of(b))
        yield from [(it, "it has been moved, and has run in its former order") for it in moved][:1]

    def _statements_of(self, scope: ast.Module | ast.ClassDef) -> list[ast.stmt]:
        """Less those of a script that goes on among its own, which `places` follows."""
        body = [it for it in scope.body if not _is_idle(it)]
        if isinstance(scope, ast.Module) and self._progress.has_raised_in(self._old, scope):
            repeatable = edited_file.repeatable_in(scope)
            return [it for it in body if it in repeatable or isinstance(it, Definition)]
        return body

    def _of_new_statement(self, statement: ast.stmt, old: Scope, new: Scope, gone: list[ast.stmt]) -> Iterator[str]:
        names = names_in([statement])
        name, is_of_script = min(names, default=""), self._is_script and isinstance(new, ast.Module)
        if is_of_script and statement not in edited_file.repeatable_in(self._new.tree):
            is_definition = isinstance(statement, Definition)
            gains = f"{name}: a script can gain plain functions, but no class or decorated function"
            yield gains if is_definition else "the script's own statements are not run again"
        elif (
            len(names) != 1
            or name == "*"
            or not (isinstance(statement, Definition | ast.Import | ast.ImportFrom) or _value_of(statement))
        ):
            yield "it would have run as the file was imported, and only a definition, an import or a variable can later"
        elif isinstance(new, ast.ClassDef) and (why := self._why_closed(new, statement, name)):
            yield f"{new.name}.{name}: {why}"
        elif name in names_in(old.body):
            yield from (f"{name}: {it}" for it in self._unless_defined(name) if isinstance(old, ast.Module))
            yield from (f"{name}: {it}" for it in self._of_rebinding(name, statement, old, new, gone))
        else:
            yield from (f"{name}: {it}" for it in self._of_new_name(name, statement, old))

    def _why_closed(self, cls: ast.ClassDef, statement: ast.stmt, name: str) -> str | None:
        """To this change, now that it has been made."""
        bases = (it for it in cls.bases if self._new.library_of(it) and name_of(it) not in _PLAIN_BASES)
        is_plain = not (cls.keywords or any(bases) or (cls.decorator_list and not is_remote(cls)))
        if any(isinstance(it, Function) for it in scopes_of(cls)):
            return "classes that its function has made cannot be found"
        if name.startswith("__") and name.endswith("__") and name not in _LATE_SPECIAL_METHODS:
            return (
                "the instances and the class have been made without it"
                if name in CONSTRUCTORS
                else "Python has looked for it already"
            )
        if not isinstance(statement, Function):
            is_inherited = any(not self._new.library_of(it) for it in cls.bases) and isinstance(
                statement, ast.AnnAssign
            )
            return None if is_plain and not is_inherited else "its decorator or its base has read its variables already"
        if is_remote(cls) and (
            isinstance(statement, ast.AsyncFunctionDef) or any(self._after.matching(rf"\.{name}\.(remote|options)"))
        ):
            return "its callers keep the methods that it had"
        return None

    def _of_new_name(self, name: str, statement: ast.stmt, old: Scope) -> Iterator[str]:
        if any(map(self._runs_jobs_code, _parts_run_by(statement))):
            yield "to define it would run the job's own code, which is no longer as it was at the import"
        stars = self._after.matching(rf"\b{re.escape(module_name_of(self._old.path))} import \*")
        if isinstance(old, ast.Module) and any(name in self._after[it].by_word for it in stars):
            yield "`import *` has been run without it"
        if self._is_script and isinstance(old, ast.ClassDef):
            yield from self._unsent_for(self._now[(top := names_of(old)[0],), 0], top)
        if isinstance(old, ast.ClassDef) or name in vars(builtins):  # It may take another's place.
            kind = Kind.FUNCTION if isinstance(statement, Function) else Kind.VALUE
            is_inherited = isinstance(old, ast.Module) or getattr(old, "bases", None)
            yield from filter(None, [is_inherited and self._uses.obstacle_to(Name(name, self._old, old, kind))])

    def _runs_jobs_code(self, node: ast.AST) -> bool:
        if isinstance(node, ast.Call) or node in getattr(parent_of(node), "decorator_list", ()):
            assert isinstance(node, ast.expr)
            callee = node.func if isinstance(node, ast.Call) else node
            return not (self._new.library_of(callee) or (isinstance(callee, ast.Name) and callee.id in vars(builtins)))
        return False

    def _of_rebinding(
        self, name: str, statement: ast.stmt, old: Scope, new: Scope, gone: list[ast.stmt]
    ) -> Iterator[str]:
        (former, *others), present = ([it for it in scope.body if name in names_in([it])] for scope in (old, new))
        if all(isinstance(it, ast.Import) and not it.names[0].asname for it in (former, *others, *present)):
            return  # Another module of the same package.
        values = _value_of(former), _value_of(statement)
        if others or present[1:] or former not in gone or not all(it and _is_literal(it) for it in values):
            yield "it has been bound already, and only a constant can be given another value"
        elif self._is_script and isinstance(old, ast.ClassDef) and not is_remote(old):
            yield "values that have been sent bring their class's variables with them"
        elif change := self._change_to(name, old, is_mutable=not edited_file.is_constant(values[0] or ast.Constant(0))):
            yield f"the job may have changed or kept its value, at {change}"
        else:
            yield from filter(None, [self._uses.obstacle_to(Name(name, self._old, old, Kind.VALUE))])

    def _change_to(self, name: str, scope: Scope, *, is_mutable: bool) -> str | None:
        """Where that variable is set, or a list or a table in it is more than read."""
        for file, node in self._before.nodes_named(name, self._old.path):
            if not isinstance(node, ast.Name | ast.Attribute) or (
                isinstance(node, ast.Name) and scopes_of(node)[0] is scope and isinstance(node.ctx, ast.Store)
            ):
                continue
            declarations = (it for it in ast.walk(scopes_of(node)[0]) if isinstance(it, ast.Global))
            is_set = isinstance(node, ast.Attribute) or any(name in it.names for it in declarations)
            if (not isinstance(node.ctx, ast.Load) and is_set) or (is_mutable and not _only_reads(node)):
                return file.at(node)
        return None

    def _of_gone_statement(self, statement: ast.stmt, old: Scope) -> Iterator[str]:
        """What it has bound stays, which is harmless if nothing can reach that."""
        if isinstance(statement, ast.Import | ast.ImportFrom):
            return
        name, value = min(names_in([statement]), default=""), _value_of(statement)
        if not (isinstance(statement, Definition) or (value and _is_literal(value))):
            yield "it has run, and cannot be undone"
        elif any(self._after.nodes_named(name, self._new.path)) or name.startswith("__") or getattr(old, "bases", None):
            yield f"{name}: it cannot be taken away, and may still be used"
        elif isinstance(statement, Definition) and not all(
            self._uses.is_transparent(self._old, it) for it in statement.decorator_list
        ):
            yield f"{name}: its decorators have been applied already"


def _definitions_in(tree: ast.Module) -> dict[_Key, Definition]:
    found: dict[_Key, Definition] = {}
    counts = Counter[tuple[str, ...]]()
    for *_, node in places.definitions_in(tree):
        assert isinstance(node, Definition)
        found[names := names_of(node), counts[names]] = node
        counts[names] += 1
    return found


def _outline_of(node: object, *, is_whole: bool = False) -> object:
    """As `ast.dump`, but that a definition within it is only named, and that a docstring is left out."""
    if isinstance(node, list):
        return [_outline_of(it) for it in node if not _is_idle(it)]
    if isinstance(node, Definition) and not is_whole:
        return isinstance(node, ast.ClassDef), node.name
    return (
        (type(node), *(_outline_of(it) for _, it in ast.iter_fields(node))) if isinstance(node, ast.AST) else repr(node)
    )


def _unmatched(statements: list[ast.stmt], others: list[ast.stmt]) -> list[ast.stmt]:
    left, found = Counter(repr(_outline_of(it)) for it in others), []
    for statement in statements:
        left[key := repr(_outline_of(statement))] -= 1
        found += [statement] * (left[key] < 0)
    return found


def _is_idle(node: object) -> bool:
    return isinstance(node, ast.Pass) or (isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant))


def _differ(old: Iterable[ast.AST], new: Iterable[ast.AST]) -> bool:
    return list(map(ast.dump, old)) != list(map(ast.dump, new))


def _parameters_of(function: Function) -> object:
    it = function.args
    names = [[each.arg for each in kind] for kind in (it.posonlyargs, it.args, it.kwonlyargs)]
    return names, bool(it.vararg), bool(it.kwarg), len(it.defaults), [each is None for each in it.kw_defaults]


def _value_of(statement: ast.stmt) -> ast.expr | None:
    """If it assigns that to a plain variable."""
    targets = statement.targets if isinstance(statement, ast.Assign) else [getattr(statement, "target", None)]
    is_plain = isinstance(statement, ast.Assign | ast.AnnAssign) and all(isinstance(it, ast.Name) for it in targets)
    return getattr(statement, "value", None) if is_plain else None


def _is_literal(value: ast.expr) -> bool:
    """A constant, or a list or a table of them."""
    parts = [*value.keys, *value.values] if isinstance(value, ast.Dict) else getattr(value, "elts", [value])
    return all(it is not None and edited_file.is_constant(it) for it in parts)


def _only_reads(node: ast.expr) -> bool:
    parent = parent_of(node)
    is_item = isinstance(parent, ast.Subscript) and isinstance(parent.ctx, ast.Load)
    is_read = isinstance(parent, ast.Attribute | ast.Call) and name_of(parent) in (*_READERS, "len", "sum")
    return is_item or is_read or isinstance(parent, ast.For | ast.comprehension | ast.Compare)


def _parts_run_by(node: ast.AST) -> Iterator[ast.AST]:
    """Not the bodies of its functions."""
    for child in ast.iter_child_nodes(node):
        if not (isinstance(node, Function) and child in node.body) and not isinstance(node, ast.Lambda):
            yield from [child] * isinstance(child, ast.expr)
            yield from _parts_run_by(child)


def _first_line_of(node: ast.AST) -> int | None:
    if isinstance(node, Function | ast.Lambda):
        return min(it.lineno for it in (node, *getattr(node, "decorator_list", ())))
    return None


def _may_last(node: ast.AST) -> bool:
    """Whether an inner function may be there after the call that has made it."""
    uses = [node]
    if isinstance(node, Function):
        uses = [it for it in ast.walk(scopes_of(node)[0]) if isinstance(it, ast.Name) and it.id == node.name]
        if node.decorator_list or any(scopes_of(it)[0] not in (node, scopes_of(node)[0]) for it in uses):
            return True
    takers = ((it, parent_of(parent) if isinstance(parent := parent_of(it), ast.keyword) else parent) for it in uses)
    return not all(
        isinstance(call, ast.Call) and (call.func is it or name_of(call) in _BRIEF_TAKERS) for it, call in takers
    )


def _of_place(place: Place, source: bytes) -> list[str]:
    try:
        old, new = (places.scope_of(places.parse(it), place.names) for it in (place.source, source))
        return places.follow(old, new, place.path)[1]
    except places.LostError as why:
        return [str(why)]


def repeats_of(place: Place, source: bytes | str) -> list[str]:
    """What the failed statement would do a second time."""
    with contextlib.suppress(places.LostError):
        old, new = (places.scope_of(places.parse(it), place.names) for it in (place.source, source))
        after, rest = places.block_at(old, place.path)[1:], places.block_at(new, places.follow(old, new, place.path)[0])
        return list(dict.fromkeys(repeats.obstacles_in(place.deeds, after, rest)))
    return []
