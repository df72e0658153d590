# F104: a `majority` write behind a waiting `all` write in the Go client

**Found** by a model-written test of the clients.

**Symptom.** A `Client` that had used 13 other scopes took 1.4 to 1.9 s for a `majority` write beside a waiting `all` write. And the command line took 4.5 s if its first address was paused.

**Cause.** Reads, probes, snapshots, `CANCEL` and each scope of `Await` counted toward the 16 connections, and whatever came later shared one. `Connect` dialed without the probes that a command has.

**Fix.** Writes and `Await`s each have 16 scopes and their own shared connection beyond that, and the other kinds always have their own. `Connect` follows its node as a blocking command does.

**Cost.** A `Client` with that many scopes has up to 38 shared connections in place of 18.

**Tests.** `TestOnlyFurtherScopesShareAConnection`, `TestConnectLeavesAPausedNodeBeforeDialTimeout`.
