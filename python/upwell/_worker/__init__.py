"""The processes that run user code: a warm template, and the workers that are forked from it."""
