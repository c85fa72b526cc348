"""Makes the Python that a `runtime_env`'s `pip`, `uv` or `py_executable` asks for. It knows nothing of clusters.

See journal/environments.md.
"""
