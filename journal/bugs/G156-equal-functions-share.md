# G156: functions that were defined apart shared what they had captured

**How it showed.** With no fault, three trials each defined a remote function around a fresh model. Each went on training the last one's, if it ran in the same worker.

**Found by** programs written to test the Python API.

**Cause.** A worker keeps code by its content, since each process that submits a function stores its own copy.

**Fix.** That content now says which definition it is (`_code.py`). One at the top of an imported module is still the same in every process.

**Test.** `tests/bugs/code/equal_functions_share_their_captures.py`.

**Cost.** A function that is wrapped by `remote` again and again is unpickled each time, as in Ray. Not measured.

**What stayed open.** Two equal ones that a worker has defined, and handed to another process to submit, count as one there: `tests/bugs/code/handed_functions_share_their_captures.py`.
A replay must give them the same bytes, though a warm worker may have kept one from an earlier task. No fix has been tried.

**Second fix.** A definition's number travels with its fingerprint, in a form that has the digest of the fingerprint alone (`_Numbered`). So a replay's submissions match whatever numbers it gives, and so do those of the first release.
