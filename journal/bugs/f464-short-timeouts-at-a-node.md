# F464: pools with a short timeout recover late at a starved node

**Partly fixed.** It was reported as a regression between 29a3bb64 and 29655544, by a model-written benchmark. At equal load it is none, and what remains is [F69](f69-overload-sustains-itself.md). No answer is wrong.

**How it shows.** `tests/knownbugs/check-overload direct 2000 250ms 3000 --extra-puts 127` stalls four nodes that share one core, under pools with a timeout of 250 ms. The first alternated runs recovered in 1 to 3 s at 29a3bb64, and in 5 s or more at 29655544.

**The load decides more than the build.** The script offers 70% of a capacity that it measures for 3 s, and that varied from 650 to 3,000 writes a second. At 29a3bb64, all eight runs below 1,200 recovered within 4 s, and half of those from 1,800 never did.
The first runs did not record their capacity, so that this explains them is an inference. A bisection on a shared machine found no good commit, 29a3bb64 included.

The table has every run with a capacity of at least 1,800, out of 96. Eight ran at once on a 32-core machine with no other work, but with steal. Recovery ends with the last second that has 5% failures, so any later pause of the nodes counts.

| Build | Runs | Successes, %: median; range | Reconnections, median | Within 3 s; never |
|---|---|---|---|---|
| 29a3bb64 | 10 | 25; 5 to 81 | 9,200 | 2; 5 |
| Connections are paced while requests are refused | 9 | 74; 45 to 87 | 6,500 | 0; 5 |
| **Also while clients time out** | 7 | 80; 77 to 97 | 3,600 | 0; 2 |
| They are always paced | 6 | 77; 62 to 98 | 2,900 | 1; 3 |
| The third, and a round reads all readable closed loops | 9 | 70; 58 to 88 | 3,300 | 0; 4 |
| The third, and a closed loop's wait to be read causes no refusal by itself | 8 | 80; 59 to 93 | 4,000 | 0; 3 |
| The third, and a waiting connection is a bare descriptor | 7 | 78; 63 to 87 | 3,300 | 0; 1 |

The fifth and sixth rows test the two first suspects, the poller's yield and its age limit. Neither gains anything.

**What was fixed.** The pacing ended a second after the last refusal. The clients that it had kept out then returned at once and timed out again, so the log showed refusals start and end every 2 s. It now lasts while a user has an age limit, or has just had a mass abandonment.
That nearly halves the reconnections; the gain in successes is within the noise. Pacing always was rejected, because it would slow the clients of a failed router on their way to a busy one.

**What remains.** In a profile of the tail, accepting and closing dials that time out took about 40% of the node's samples. The load leaves only 30% of the core.

**Tests.** `TestConnectionsArePacedForAsLongAsClientsTimeOut`, `TestNewConnectionNeedsATurnOnlyWhileRequestsAreRefused`, and F69's expected failure in `tests/knownbugs/run`.
