"""The processes that run user code: a fork server, and the workers that are forked from it."""
