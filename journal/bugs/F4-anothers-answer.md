# F4: a replay was given the answer to another request

**How it showed.** A cached helper read two files of one name. The first worker had one of them already, and the replay got one file's contents for both.

**Found by** the audit of `d39d859`.

**Cause.** The key was the line of code, with the base name, the host or nothing.

**Fix.** It has all the arguments: absolute paths, a command with its folder, input and variables, and a request's method, URL and body. An exception is an outcome
like any other. Headers count only for `GET`, `HEAD` and `OPTIONS`, so that a token which is not recorded cannot have a POST sent twice.

**Tests.** The programs of F4 in `tests/bugs`, and `test_requests_need_no_server_and_are_told_apart_by_their_bodies`.

**Cost.** A tape has a track for each distinct request. Not measured.
