# X133: a restored actor imported another user's module

**How it showed.** An actor with a `working_dir` was restored on a machine where another user had [taken that folder's name](G12-working-dir-path.md), and had put a module there. Its next import ran that.

**Found** while trying to fix G12.

**Cause.** The restore left that folder alone, but an image has the old `sys.path`, and so has the pickle of an actor that has changed it.

**Fix.** No image is restored on such a machine: others are tried, and then its history is replayed. A pickle's `sys.path`, working directory and modules' files are moved to the folder that this machine uses.

**Test.** `tests/bugs/environments/image_imports_from_a_taken_name.py`.

**Cost.** An actor that has outgrown its fallback waits, with a warning that names the folder, if every machine has that name taken.
