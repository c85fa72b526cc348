# X8: `upwell replay --save` wrote secrets for all to read

The file was made with the usual mode. Now it is closed to others before anything is written, even if it was there already, and
one that is another user's is refused.

**Found by** the audit of `d39d859`.

Test: `tests/bugs/security/saved_recording_is_world_readable.py`. It cost nothing.
