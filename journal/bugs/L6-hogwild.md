# L6: a threaded parameter server with no lock dies for good

Still open.

Calls that add to one array inside NumPy overlap in an order that is not recorded, so a replay gives other replies and the actor is ended (`hogwild_server_dies.py`).
Nothing has been tried. Either a call must keep its turn while C runs, which ends the overlap of libraries' arithmetic and can block on a library's own wait, or replies to calls
that overlapped must wait for an image at a lull, which threaded actors can now have. Until then, take a lock.
