# A reader of the manual

A model that had seen no code read only the README and the pages that it leads to. It was asked to explain a degrade, a fence and a resend, and to say where it would add an operation. This is its model-written reading, after the pages on
failover and resends and the glossary were written.

**It explained all three correctly,** and found the files for an operation through the architecture's last paragraph. It had to guess three things: what is serializable after a loss, what becomes of an inherited write without a decision, and the paths of two files.

| What it could not follow, or found contradictory | Change |
|---|---|
| The guide said that a weak step waits for no other disk, and the internals that it usually waits for a majority | Both now name `grant_threshold` |
| Three pages listed different cases in which a refusal is not final | Only the reference lists them |
| A fenced `ADD` was "refused" in one table and `UNKNOWN` in another; the rows overlapped | The text above the table states that rule |
| The README's fifth promise seemed to exclude the loss of an `ANY 2` write | The next sentence gives that example |
| The README's first degraded write said `monitor`, and the architecture's `timeout` | The README names both |
| "The best reported log", "a write whose rule restarted nodes meet", "any half", the count after a power loss, "some aborted writes", "windows" | Each has a definition or an example |
| The data plane's paragraph on a decision with a single copy; the window of the monitor's 5%; one "That" in the command reference | The data plane's page defines a proof, and gives each hard rule a reason or an example. The guide states the allowance's refill and the noise's 10 s, and the reference names its subject. No reader has tried the new text |
