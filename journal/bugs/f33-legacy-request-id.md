# F33: an ID of release 0.1.0 matched any user's write

**Found by** a model-written test of the known issues.

**How it showed.** After an upgrade from 0.1.0, bob's `ADD` under alice's old ID got alice's receipt, with her result, and had no effect.

**Cause.** Release 0.1.0 recorded neither the user nor the operations. The leader compared only the number of results, and a record outlives its retention until the memory is full.

**Fix.** Such a record answers no request. A write gets `UNKNOWN` with the position of the old write, and has no effect. So do `OUTCOME` and `CANCEL` in a cluster with users.
A request whose `SINCE` follows the old write is certainly another one, and runs.

| Option | Why not |
|---|---|
| Ignore the record | A true resend would run twice |
| `ERR` for a reused ID | It tells a true resend to take a new ID |
| Give the receipt within the retention | Another user's write still gets it then |

**Cost.** A true resend of a write that 0.1.0 committed gets no receipt. `AWAIT` on the position in the reply gives one.

**Test.** `TestRecordOfRelease01AnswersNoRequest` in `internal/engine/txn`. The tests of the 0.1.0 archives now expect that reply, with the archived position.
