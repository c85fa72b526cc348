# G4: after a power cut a `working_dir`'s files were empty

The same bug as [U1](U1-empty-working-dir.md).

**Found by** the audit of `d39d859`.

Test: `tests/bugs/environments/working_dir_is_empty_after_power_cut.py`.
