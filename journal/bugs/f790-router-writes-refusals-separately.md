# F790: an overloaded router wrote its refusals in small parts

**Fixed** in 0.5.0. Found by a model-written benchmark, `tools/peerbench/scripts/run-burst.sh`. No answer was wrong.

**How it showed.** At five times the capacity of a router on one core, goodput was 41 to 89% with TLS.

**Cause.** A router read a connection's accumulated input in buffers of 8 KiB, and wrote the refusals of each separately. Those writes took a fifth of its CPU time.

**Fix.** It [reads late input into a large buffer](../input-overload.md#one-write-for-a-connections-refusals).

**Test.** `TestRouterReadsOnlyLateInputIntoLargeBuffers` in `respserver`.
