# 128 and 480 nodes, when checkpoints were pickles

These runs of `benchmarks.full_size` are of commits up to `d39d859`. Declared code then [ran brief children itself](kept-children.md), and stepped an actor with no save.

Twenty simulators share each core. First one node freezes on each of a fifth of the machines, and then a fortieth of the machines freeze, rounded up. Then a tenth
are cut off for 30 s. Where a cell has two figures, they are for the two kinds of death.

![The rate through the faults](results/climb/full-size.svg)

| | Target | 128, declared | 128, ordinary | 480, declared | 480, ordinary | 128 slow, ordinary |
|---|---|---|---|---|---|---|
| Commit | | `3e964fe` | `3e964fe` | `c09871a` | `c09871a` | `954cac8a` |
| All are stepping after, s | 60 | 8 | 7 | 8 | 15 | 15 |
| Useful utilisation | | | 54% | | 52% | 41% |
| Work lost, s | 5 | 0.3; 0.8 | 0.4; 0.8 | 0.3; 0.4 | 0.9; 0.1 | 0.4; 1.2 |
| Worst second | 80% | 82%; **67%** | 84%; **65%** | 87%; 84% | **76%**; 89% | 84%; **62%** |
| Stall of a simulator at p99, s | | 4.7; 5.7 | 5.6; 7.4 | 4.5; 3.8 | 6.1; 3.7 | 8.6; 15 |
| Longest stall, s | 10 | 6.4; 8.3 | **10.7; 11.9** | 7.2; 7.7 | One failed | **17.5; over 18** |
| Chains 5,000 deep are back after, s | | No report | 17 | 33 | 28 | 32 |
| Living nodes declared dead | 0 | 0 | 0 | **7** | **8 or 9** | 0 |
| Submissions of cut-off drivers; dropped | none | 332; 0 | 296; 0 | 950; 0 | 884; 0 | 272; 0 |
| Every answer was right | Yes | Yes | Yes | Yes | **No** | Yes |

- The wrong answer was one rollout of 74,000, which raised an error of ours. [That and the false deaths](bugs/early.md#found-on-sixty-machines) have since been mended.
- In the partition, work lost was 1.8 to 3.2 s, the worst second was about half, and some simulators stood still for 20 s or for all of it.
- A stall is a gap in a simulator's timings, so timings that were lost count too. Until the last column a frozen worker could hold back those of its whole machine.
- The last column's machines were slower: their bare round trip under this load was 15 ms, and 12 in the second. We have not separated that from the changes to the code.
- With twenty simulators to a core, a step mostly waits for the other nineteen, so overheads mean little here. [Performance](first-comparison.md) has them for a job that fits.
- Ray was not run through this script.
