# G1122: joblib's calls got the first value of a large array

**How it showed.** A loop updated its weights in place, and every call saw the first.

**Found by** the tester of the clients.

**Cause.** An array was stored once for each `id`.

**Fix.** It is stored again whenever its digest has changed.

**Test.** `libraries/joblib_keeps_first_value_of_an_array.py`.

**Cost.** A large argument is hashed for each call. Not measured.
