# F991: some checks cannot fail, or were eased

**Open**, except as the first table says. **Found by** a model-written review of the bug records and the journal of 0.5.0. The state of each item was read from the sources, and no test was rerun for it.

| Ended | By |
|---|---|
| F883 was open | [Its fix](f883-fence-stays-after-a-gap.md), with a directed test |
| F59, F405 and F870 had no expected failure | Each has a `TestKnownBug...` in `internal/verify/sim` |

| Still so | What it can hide |
|---|---|
| The only case of `tests/knownbugs/run` is marked `race` | The script cannot fail, so it would not notice the end of F69 |
| The fault suite in `tests/cluster/command_test.go` runs with `--no-limits` | CI checks no write gap on real processes (F88) |

The review also listed the following. They were not examined again.

| Item | Records |
|---|---|
| The oracle was relaxed to let seeds pass | F285, F293 to F295, F378, F409, F705, F860 |
| Tests whose load, rate, fault or setting was eased after a failure | F132, F253, F297, F308, F383, F387, and [the suite's check](../checks-0.5.0-test-suite.md) |
| Tests that are pinned to seeds, and can miss their case after a change of the protocol | F265, F273, F705 |
| Tests that fail on about 2% of the seeds that they do not run | F252, F840 |
| Seeds that end in need of `recover` skip checks: 976 of 220,000 | [The seeds' check](../checks-0.5.0-seeds.md) |
| Safeguards that no test, or only a unit test, notices | [Late changes](../checks-0.5.0-late-changes.md), [reads](../checks-0.5.0-reads.md), [the lease](../checks-0.5.0-two-clock-lease.md), [the store](../checks-0.5.0-store.md) |
| The simulator has no router sessions, no congestion window, and never two processes of one node | [The links' check](../checks-0.5.0-links.md) |

No fix was tried for these. Each needs a test of its own, and none is a wrong behaviour of the product that an expected failure could show.
