# F83: the dashboard's events misstated the past

**Found by** a model-written test that compared the dashboard with the faults that it had injected.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A crashed leader "has resigned", at the end of the outage | A restarted process ends its predecessor's epoch with the same command as a resignation | Only an epoch that ends with a named successor is a resignation. Otherwise the leader "no longer leads", and the node reports the cause at its true time | `TestRestartedLeaderHasNotResigned` |
| A crash of all nodes is not listed | Only survivors reported a failure | A process keeps the time of an empty file current, and removes it when it stops. The next one lists a crash at that time. Stops and restarts are listed too | `TestCrashAndStopAreListedAtTheirTimes`, `tests/web` |
| It erases 30 s of events | The files were written every 30 s | An event causes a save and a sync within 250 ms. All kinds are saved together, because a gap in an origin's sequence is never filled | `tests/web` |
| A restore across a leader change is missing | A new monitor starts at the first step, and so sees no transition | The new leader's sampler ends each earlier degrade that no longer holds, at the start of its epoch | `TestNewLeaderEndsTheDegradeOfItsPredecessor` |
| A second paused replica is dated late | It becomes the scope's cause only once the first has recovered | The event has the time at which that replica became late | `TestEventsFollowTheCurrentCause` |
| An open page says "no reply" when a login is needed | A browser holds back a 401 while it prompts, and the poll's timeout closed the prompt | Polls ask for a challenge that opens no prompt. On a 401 the page says so, and sends one request that prompts | `tests/web`, in Chromium |

A probe without credentials after a timeout was rejected for the prompt: it cannot tell a prompt from a slow reply once users exist.

**Cost.** Four changes of a file's time a second on each data node, and a sync for each event. The records' format is unchanged.
The events remain those of scopes: a replica that fails and recovers while another is the cause of a degrade shows only in the lag chart.
