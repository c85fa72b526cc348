# G7153: number sign in a folder cuts its path

**Found by** a tester of 0.3.0. A project lies in a folder named "trial #2", and its requirements have `-f wheels`. No fault. Seen: "Invalid URL", for a path that ends at "trial". Right: it installs. The control's folder is "trial 2".

**Cause, from reading.** `_installer/requirements.py:107` writes the full path back into a line, unquoted, and the next reading takes the rest for a comment.

**Fix.** A path that would need quoting is written as a `file:` URL. [The options](../environments.md#pip-means-pip).

**Test.** `tests/bugs/packages/number_sign_in_a_folder_cuts_its_path.py`.
