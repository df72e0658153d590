# F34: the resend of a spilled write got no receipt

**Found by** a model-written test of the core.

**How it showed.** With over 64 MiB unreplicated, the resend of an acknowledged `ASYNC` write got `UNKNOWN` after 2 s, while new writes were acknowledged.

**Cause.** A receipt above the safe index needs a table grant for one of the write's own steps. The leader knew those steps and tables only while the write was in memory.

**Fix.** The spilled request record carries them. Taking them from the resend would be wrong: it may name another scope, whose grant no merge would apply to that write.
Keeping them in memory would take a few bytes for each of up to 8 GiB of writes.

**Cost.** About 12 bytes for each spilled write. The spill is temporary, so no stored format changes. `AWAIT` on a spilled write still waits for a majority.

**Test.** `TestResendOfASpilledWriteGetsItsReceipt` in the simulator.
