# F1251: behind a slow link, the window grew to seconds of work

It caused timeouts and refusals, and no loss or wrong answer.

**Found by** a model-written test in the simulator, with clients that time out and resend. All numbers are the simulator's.

**How it showed.** A gateway's link to the leader carried 1.5 times the load. After an outage of 4 s, the gateway had about 4 s of the load in flight, which no client's timeout could take back.
In the eighth second after the leader's return, a third of the writes still failed.

**Cause.** A batch took 300 to 600 ms to cross the link, and was then answered at once. The user's rate counted only the sample of 100 ms with those answers, so it was several times too high. That raised the window, and so the size of the next batch.

**Fix.** If the leader has been silent, the rate covers the whole time since the last answer. The first attempt did that after any sample without an answer.
That took a commit's latency for a low rate, and failed two tests of bursts with commits of 80 to 200 ms.

**Tests.** `TestAnswersInBurstsDoNotRaiseTheWindow`, and seed 2 of `TestLoadRecoversFromAnOutageThatEndsWhileClientsResend`.
