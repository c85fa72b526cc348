"""Runs one task or call, and makes results of what it returns, yields or raises."""
