# Recovery in place

**Problem.** `recover` copied one survivor's store into an empty directory and read every row. The other members started empty, and writes resumed once half of them had rebuilt.
At 2 TB and the default 200 MiB/s, the rebuild alone takes 2.7 hours. A group of read replicas has all of that data already.

| Option | Verdict |
|---|---|
| Force a new configuration on the old Raft group | The cluster keeps its ID and its epochs, so returning voters could share positions with it. A new cluster already solves that |
| Copy with hard links, and rebuild the others | It saves only the first copy |
| Run the whole recovery on every survivor | Each would decide differently about its own tail, and the stores would differ |
| One survivor decides, and logs its decisions; the others only change their cluster | Chosen |

The holder appends one frame of the new cluster's merge epoch, which names the writes that it revokes, and then each write that it merges. Every other survivor's log is then a prefix of the new log.
It joins as an incarnation that has lost its control files, which the repair already handles. Each test of the copying recovery now also recovers in place, replays the holder's log into an empty store,
and compares rows and loss records.

Survivors are on different machines, so the operator carries a token from the holder to the others. It has the holder's position, so that a survivor with a longer log is refused before it changes.
Adopting the new cluster automatically was rejected: an old voter under a reused name would then give up its files.

Two cases needed care.

- A store that has just come from a checkpoint may have skipped an entry by a record that its log lacks. The recovery would commit that entry elsewhere. Such a survivor is refused until one frame has a commit index at its checkpoint.
- The log changes before the control records do. After an interruption the files would no longer show the lost range. So a mark with the loss records comes first, and keeps the node from starting. It also has the position and the merge epoch, which a later run continues ([F545](bugs/f545-repeated-recovery-commits-aborted-write.md)).

## Old nodes

The lost voters may return together, and they are a majority of their own cluster. So the new membership names the cluster that it replaces, and each node asks its configured peers once at every start.
A running cluster is not stopped: after a mistaken recovery it is the one that the clients use. Old voters that cannot reach a survivor learn nothing, and the runbook says so.

## Time

From the stop of three read replicas to the first acknowledged write, by a script, on four shared cores with the data in memory:

| Store | Stopped by | Positions printed | Holder converted | Others joined | First write |
|---|---|---|---|---|---|
| 20,000 rows, 13 MB | SIGTERM | 0.7 s | 1.1 s | 1.6 s | 2.3 s |
| 2.5 million rows, 1 GB | SIGKILL, beside a simulator run | 2.1 s | 3.1 s | 4.1 s | 5.8 s |

Each is one run, and no node copied a checkpoint. No step reads rows. Each store is opened three times, which loads its manifest and its recent request IDs, and the holder applies the log that it had not flushed.
A larger store was not measured.

On the code of 0.5.0, `run-scale.sh recover` took 6.5, 6.1 and 6.6 s from the SIGKILL of all nodes to the first write, with 1 million rows of 1 KB, on three cores with under 1% steal.
