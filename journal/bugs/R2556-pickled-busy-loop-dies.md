# R2556: a pickled actor with a busy event loop died in its replay, once

**Found by** CI, on Python 3.14, at a load of about 150 on 32 cores.

**How it showed.** In `test_each_call_of_a_polling_coroutine_takes_effect_once[False-pickle]` the actor lost its node and then its worker. Its second replay "went another way than before", and it died.

**Cause.** Not known. The actor asks for pickles and never rests, so it has neither a checkpoint nor a cut, and rests on its recorded turns alone.

**Still open.** Nothing has been tried, and no program shows it at will.
