"""The syntax trees of a job's files. Only those are parsed that have a word which is looked for."""

from __future__ import annotations

import ast
import functools
import os
import re
import sys
from collections.abc import Iterator

from upwell._worker.steps import edited_file

Function = ast.FunctionDef | ast.AsyncFunctionDef
Definition = Function | ast.ClassDef
Scope = Definition | ast.Module
_ENGINES = "ray", "upwell"
_NAMING = re.compile(rb"""\bfrom [\w.]+ import \([^)]*|\b(?:from [\w.]+ )?import (?:\\\n|.)*|["'][\w.:/]+["']""")
"""Where a file may name a module."""


class File:
    def __init__(self, path: str, source: bytes, own_modules: set[str]) -> None:
        self.path, self._own_modules = path, own_modules
        try:
            self.tree = edited_file.parsed(source)
        except (SyntaxError, ValueError):  # Nothing can have run it.
            self.tree = ast.Module([], [])
        self.by_word: dict[str, list[ast.AST]] = {}
        """Its names, attributes, imports and definitions."""
        self.imports: dict[str, str] = {}
        """The package from which each name has come. That of a relative import is empty."""
        for node in ast.walk(self.tree):
            for child in ast.iter_child_nodes(node):
                vars(child)["parent"] = node
            if word := getattr(node, "id", None) or getattr(node, "attr", None) or getattr(node, "name", None):
                self.by_word.setdefault(word, []).append(node)
            for alias in node.names if isinstance(node, ast.Import | ast.ImportFrom) else ():
                module = (
                    alias.name if isinstance(node, ast.Import) else "" if vars(node)["level"] else vars(node)["module"]
                )
                self.imports[(alias.asname or alias.name).partition(".")[0]] = module.partition(".")[0]

    def library_of(self, node: ast.expr) -> str | None:
        """The package that this dotted name leads into, unless that is the job's own."""
        package = self.imports.get(root_of(node))
        return package if package and package not in self._own_modules else None

    def is_foreign(self, node: ast.expr) -> bool:
        """Whether that is a package whose ways are not known."""
        return self.library_of(node) not in (None, *_ENGINES, *sys.stdlib_module_names)

    def at(self, node: ast.AST) -> str:
        return f"{os.path.basename(self.path)}:{vars(node)['lineno']}"


class Sources:
    def __init__(self, texts: dict[str, bytes], script: str) -> None:
        """With no `script`, any file may have been imported."""
        self.texts, self.script = texts, script
        top = os.path.dirname(os.path.commonpath(list(map(os.path.dirname, texts))))
        self._own_modules = {
            part for it in texts for part in os.path.relpath(it, top).removesuffix(".py").split(os.sep)
        }
        self._files: dict[str, File] = {}

    def __getitem__(self, path: str) -> File:
        if path not in self._files:
            self._files[path] = File(path, self.texts.get(path, b""), self._own_modules)
        return self._files[path]

    def matching(self, pattern: str) -> Iterator[str]:
        """Of the files that the script imports, however indirectly. A folder may have other programs too."""
        search = re.compile(pattern.encode()).search
        return (path for path in self._imported if search(self.texts[path]))

    def nodes_named(self, word: str, own: str) -> Iterator[tuple[File, ast.AST]]:
        """A class of any file may have been loaded by a name among the job's settings, and then so may a function."""
        for path in dict.fromkeys([own, *(it for it, text in self.texts.items() if word.encode() in text)]):
            kinds = (
                Scope
                if path == own or path in self._imported
                else Definition
                if self._imports_by_name
                else ast.ClassDef
            )
            nodes = self[path].by_word.get(word, ())
            yield from ((self[path], it) for it in nodes if any(isinstance(each, kinds) for each in scopes_of(it)))

    @functools.cached_property
    def _imported(self) -> dict[str, None]:
        by_name: dict[bytes, list[str]] = {}
        for path in self.texts:
            by_name.setdefault(os.fsencode(module_name_of(path)), []).append(path)
        packages = [it for it in self.texts if self.script.startswith(it.removesuffix("__init__.py"))]
        found = packages if self.script else list(self.texts)
        for path in found:
            words = re.findall(rb"\w+", b" ".join(_NAMING.findall(self.texts[path])))
            found += [it for word in words for it in by_name.pop(word, ())]
        return dict.fromkeys(found)

    @functools.cached_property
    def _imports_by_name(self) -> bool:
        return any(self.matching("import_module|__import__|instantiate"))


def module_name_of(path: str) -> str:
    return os.path.basename(path.removesuffix(".py").removesuffix("/__init__"))


def parent_of(node: ast.AST) -> ast.AST:
    parent: ast.AST = vars(node)["parent"]
    return parent


def ancestors_of(node: ast.AST) -> Iterator[tuple[ast.AST, ast.AST]]:
    """From the inside, each with its child on the way."""
    while not isinstance(node, ast.Module):
        yield parent_of(node), node
        node = parent_of(node)


def scopes_of(node: ast.AST) -> list[Scope]:
    """From the inside. A decorator or a default lies outside its function."""
    return [it for it, child in ancestors_of(node) if isinstance(it, Scope) and child in it.body]


def names_of(node: Definition) -> tuple[str, ...]:
    return *(it.name for it in reversed(scopes_of(node)) if not isinstance(it, ast.Module)), node.name


def is_remote_code(node: ast.AST | None) -> bool:
    """A remote function or class, or a method of one."""
    owner = scopes_of(node)[0] if isinstance(node, Function) else None
    return isinstance(node, Definition) and (is_remote(node) or (isinstance(owner, ast.ClassDef) and is_remote(owner)))


def is_remote(node: ast.AST | None) -> bool:
    return any("remote" in ast.unparse(it) for it in getattr(node, "decorator_list", ()))


def name_of(node: ast.AST) -> str:
    """The last, of a dotted one or of what is called."""
    node = node.func if isinstance(node, ast.Call) else node
    return node.attr if isinstance(node, ast.Attribute) else getattr(node, "id", "")


def root_of(node: ast.expr) -> str:
    while isinstance(node, ast.Attribute):
        node = node.value
    return name_of(node) if isinstance(node, ast.Name) else ""
