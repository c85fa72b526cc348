"""Lets a script that pauses at errors go on from the statement that has raised. See journal/mending.md.

Python cannot enter a frame again, nor change its code. So `rewriting` has each function that drives the cluster keep
its variables, its iterators and its open `with`s where another function can take them over, and makes that other
function of the rest of its source. `places` finds the statement in an edited source, and `holding` waits in between.
`repeats` is for what that statement had done already.
"""
