# A short manual

**Problem.** `docs/` had grown to 362 kB of Markdown in 38 files. Each fix had added its sentence to whichever page was nearest, in the source's own words, so a user needed a glossary of about a hundred terms to learn whether a program was safe.
The same fact stood in up to four places, and the copies had drifted apart.

| Where the bytes were | kB | What became of them |
|---|---|---|
| Past runs of the fault tests | 63 | [An entry here](audits.md), and a short page on testing |
| Figures of older engines | 52 | Entries here, such as [the first comparison](first-comparison.md). The manual keeps the latest figures, each with its command |
| Guarantees, specification and promises | 55 | Two pages. Every promise keeps its ID |
| Inputs, threads, divergence, the net, snapshots, checkpoints and files | 63 | Three pages |
| The glossary | 10 | Gone |

**What was left out on purpose.** Thresholds that a user can neither see nor act on, such as the exact conditions for evicting a blocked task, or for calling a machine slow. They are constants in the source, and the entries here give their reasons. The old pages are at `b0d48d50`.

**Words.** The manual says *output snapshot* for a cut, *partial* for one in reserve, *interception* for the net, *unrecorded operation* for noise, and *task or actor* for a job, since to users a job is a whole program.
Calling a cut simply a snapshot was weighed. But work can lack either kind and have the other, and several known issues turn on which.

**What the merging found to be false.**

- Three pages said that `init(num_cpus=4)` starts a private node beside a running cluster. It joins the cluster, as a fourth page said.
- `autoscaler.sdk.request_resources` was said to raise. It does nothing.
- Another version of Upwell was said to need a new cluster on Kubernetes.
- An actor that can have no snapshot was said to be pickled. Only one with a GPU is.

**The known issues grew,** from 10 kB to over 11. A column for whom each affects, and plain words, take more room than the clauses that they replace.
