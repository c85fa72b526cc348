# O7090: latin1 file name refuses the folder

**Found by** a tester of 0.3.0. A `working_dir` has one file whose name is not UTF-8, as after unpacking an old archive of meshes. No fault. Seen: "'utf-8' codec can't encode character '\\udce9' in position 3", and no file is named. Right: the job runs, or the message names the file. The control's name is UTF-8.

**Cause.** A zip file's names must be text, and the error was the codec's.

**Fix.** The refusal names the file, and how to leave it out. Such a file still cannot be sent.

**Test.** `tests/bugs/jobs/latin1_file_name_refuses_the_folder.py`.
