# F85: the documents contradicted each other

**Found by** a model that listed the documents' promises. In each case one statement was a summary that had dropped a condition of the other. No behaviour was changed for this entry, and `tests/docs` checks only the links and examples.

| Subject | The true statement |
|---|---|
| Which writes can be lost | A write is lost only once destroyed disks meet its rule by themselves. P5 now refers to that exception |
| A leader that is only cut off | It loses nothing unless an operator or `--declare-lost-after`, which is off by default, gives it up |
| P2 and P3 | The list of promises refers to its assumptions and exceptions. [F19](f19-deposed-leader.md) concerns the deposed leader |
| `client.DeclareLost` | It also ends the wait of a failover or a disk check |
| `client.Change.Version` | It also differs from `Position` for a write that waited |
| A snapshot's position | The snapshot holds exactly the committed writes with a lower version |
| A condition needs an `ID` | Over RESP. Over HTTP only `add` does |
| A router's takeover | A connection with a command that is unanswered after 15 s closes |
| Incomplete requests to `--http` | They delay a router's clients, and do not lock them out. Both statements hold |
| `confirm`, and `State unknown` | `scope.alter` and `table.alter` take the field. The exit status is 0 under `--json` |
| Deleted data | The list of lost writes keeps values until `--delete-writes` |
| `client.ErrLost` | A read with `After` gets it too |
