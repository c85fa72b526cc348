# O5: `upwell node --dir D` deleted the user's own files in D

A node adopted any folder, changed its mode, and removed what looked like its own drafts and old recordings.

Before it changes anything, or makes a key, it now refuses a folder that is not a node's and holds more than a key, a log or
`lost+found`.

Test: `tests/bugs/commands/node_dir_deletes_users_files.py`. It cost nothing.
