# Rules as EDB PGD's users write them

**Problem.** None of 20 complete rules from PGD's documentation parsed. Accepting the keywords alone would be worse, because the same words mean
other things: PGD's default level is `visible`, its `AND` binds more loosely than `DEGRADE ON`, and its `LAG CONTROL` waits for no replica.

| Option | Verdict |
|---|---|
| Adopt PGD's meaning for every text | It changes released scopes, and would turn a majority with `LAG CONTROL` into `ASYNC` |
| A flag or a prefix for the dialect | A pasted rule would silently get the other meaning |
| **A commit kind selects PGD's meaning** | Chosen. No released text has one |

A PGD text is translated into ordinary steps, one for each time at which a term degrades. So the leader, the monitor and the stored text know one dialect.

`LAG CONTROL` is the one kind that released texts have too. Those keep their meaning. In any other spelling, a term with only `LAG CONTROL` is refused
with both alternatives, since either guess could be wrong about durability.

PGD's pages disagree on a timeout of 0, which is refused, and on whether a term may have both `ABORT ON` and `DEGRADE ON`. Here it may, and the abort counts from that term's last fallback.
