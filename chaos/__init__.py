"""Strikes real nodes with real faults, and judges from outside whether the promises held. See chaos/README.md.

- `clients` use the public API, and write down all that they send and get.
- `testbed` runs nodes and clients on machines made of namespaces, and injects the faults.
- `checker` judges the records. It imports neither the engine nor the clients.
"""
