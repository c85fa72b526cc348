# F9: no worker could import safetensors

**How it showed.** `import safetensors` raised `AttributeError` in any task or actor, with no fault at all.

**Found by** [the fifth audit of ordinary programs](../audits.md#ordinary-programs).

**Cause.** The table of functions that change files named `safetensors.torch`, which was taken for an attribute of the package, as `os.path` is of `os`.

**Fix.** The table tells modules from attributes, and a name that a library lacks is passed over.

**Test.** `test_a_package_can_be_imported_without_the_module_in_it_that_saves_files`.

**Cost.** None.
