# O1615: a submitted script's report lost what Tune's callbacks had written

**Found by** CI, in a program that had guarded O9. The release passes it, so the fixes for O1117 or O1303 probably brought this.

**How it showed.** The script lost its process in a search, after it, and after closing its report. The report then lacked the line that a callback had written, and nothing was said.

**The likely cause,** from reading. A search's result is now logged, so a replay calls no callback, and writes the report again without their lines. The snapshot at the end of the search should prevent that replay. Why it did not is unknown.

**Still open.** No fix has been tried. The test is `tests/bugs/commands/submitted_tune_script_keeps_its_report.py`.
