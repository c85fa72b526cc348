"""Small random programs with threads and coroutines, which are run through deaths and checked."""
