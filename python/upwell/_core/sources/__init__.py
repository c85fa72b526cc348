"""A program runs on the source of its own modules as it first had them, on every machine and in every recovery.

Its driver stores those that it has loaded, and those that its code names, in *layers*. They travel with its code.
Each process imports from them, under the files' own paths. See journal/a-job-keeps-its-code.md.
"""
