# Runs: short reads at 0.3.0

The machine was an otherwise idle virtual one with 32 AMD EPYC cores. Three nodes shared six of them, without real-time priority, and
the readers had others. Release 0.2.0 (`5facfc6`) and `6e35a021` ran alternately, three times each. Figures are the median and range.
No answer was wrong.

The load program was written apart from the product and runs unchanged on both releases. It writes through the Java client while its
readers send statements with the values in the text, each with a fresh token, and check the answers.

| Read | Readers | 0.2.0, reads a second | 0.3.0 | Gain |
|---|---|---|---|---|
| One key | 256 | 2,861 (2,282 to 3,000) | 188,685 (181,927 to 196,246), on 4.3 cores; p50 1.0 ms, p99 about 6 | 66 times |
| One key | 1,024 | 843 to 1,553 | 270,644 (269,624 to 282,988) | |
| One group of a view | 256 | 2,327 (1,925 to 2,415) | 137,221 (132,016 to 141,081) | 59 times |
| One key, p50 | 1 | 3.9 ms (2.9 to 4.2) | 0.4 ms (0.4 to 0.5) | |

0.2.0 gets slower as readers are added, so the ratio at 1,024 readers says more about its queues than about the new design.

`tidewater bench-reads` gives less, since its keys are skewed and each answer has ten rows; [the manual](../docs/performance.md#short-reads)
has its figures. It showed that the interfaces are now the cost. The read itself is the same on all three, but HTTP and PostgreSQL
take one connection for each reader, and so a read and a write of a socket for each statement, where the native client sends many
statements in one. That explanation fits the ratios, and no profile of these final runs confirms it.

[Mirrors](mirrors.md) has the design, and [cheap interfaces](cheap-interfaces.md) what was tried for HTTP and PostgreSQL.
