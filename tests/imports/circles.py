"""For `make lint`: refuses any circle of imports. import-linter misses one that passes through an `__init__.py`."""

import graphlib

import grimp

graph = grimp.build_graph("upwell", exclude_type_checking_imports=True, cache_dir=None)
for module in graph.find_modules_that_directly_import("upwell"):
    # The extension has no source, so to import it is taken for importing its package.
    if all("_native" in it["line_contents"] for it in graph.get_import_details(importer=module, imported="upwell")):
        graph.remove_import(importer=module, imported="upwell")
graphlib.TopologicalSorter({it: graph.find_modules_directly_imported_by(it) for it in graph.modules}).prepare()
