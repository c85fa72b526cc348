"""Judges an edit of a paused job before any process has taken it. See journal/mending.md.

`carrying_over` lists the kinds of edit that are exact, and refuses all else. `uses` follows an edited name to whatever
may keep its old code or its old results. Both go by the `sources` of the job, in which a doubt counts against the edit.
"""
