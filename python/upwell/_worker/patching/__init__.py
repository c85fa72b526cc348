"""How a shim is put in a function's place, and how it tells whose code has called it."""
