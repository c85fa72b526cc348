# G3503: Ray's variables meant other things

**Found by** reading what users of Ray report, and then each variable's use in Ray 2.61.

| Variable | Ray, and now Upwell | Before |
|---|---|---|
| `RAY_EXPERIMENTAL_NOSET_CUDA_VISIBLE_DEVICES` | Only `1` and `true` are true | `0` showed every GPU to every actor |
| `RAY_DEDUP_LOGS` | The same | Only `0` was false |
| `RAY_IGNORE_UNHANDLED_ERRORS` | Any value is true | Only `1` was |
| `CUDA_VISIBLE_DEVICES` in `env_vars` | The work's GPUs are picked from it | Passed over |
| `RAY_ACCEL_ENV_VAR_OVERRIDE_ON_ZERO` | Work with no GPU sees none | Passed over |

**Test.** `client/rays_variables_are_misread.py`.
