# G7143: projects uv settings change pip

**Found by** a tester of 0.3.0. A job has `--pip` and a `working_dir`, whose `pyproject.toml` has a `[tool.uv]` table for its authors' own use. No fault. Seen: `override-dependencies` gives 1.0 for `legs==2.0`. With `required-version = "==0.8.4"` there the job is refused. Right: 2.0, as pip installs. The control has no such table.

**Cause, from reading.** `_installer/drafts.py:112` runs uv in the job's folder without `--no-config`.

**Fix.** pip now does the work for the key `pip`, and reads its own files and settings. The translation for uv is deleted. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/projects_uv_settings_change_pip.py`.
