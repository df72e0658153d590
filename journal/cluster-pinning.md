# Staying with one cluster

## Problem

A router followed any other cluster once its own had been silent for 5 s, so that it would outlast a restore. A model-written test started a foreign node
on a member's address and paused the rest: over 3,200 acknowledged writes went there, with no log line. The Go client had no check at all, and a test
even required it to continue on a replacement cluster.

## Options

They were compared by argument.

| Question | Option | Verdict |
|---|---|---|
| When to check | In the router's status, as before | The password has been sent by then, a foreign `NOAUTH` revokes the user, and relayed commands have connections without a status |
| | An expected ID inside `HELLO ... AUTH` | No further round trip, but the foreign node gets the password |
| | **`CLUSTERID` before anything else** | One more round trip per connection |
| After a restore | Follow a cluster that names the pinned one as its origin | A trial restore names it too, and has lost writes that the client saw acknowledged |
| | **Never follow** | The operator restarts routers and clients |
| Seeds of two clusters | The first answer | A race |
| | The majority of the seeds | Two wrong addresses outvote one right one |
| | **Refuse both** | Until the addresses are corrected or an ID is given |

The first connection asks the other seeds, and waits 0.5 s for silent ones. An address keeps its answer when it fails later, or the outage of one cluster would
select the other. A certificate error was permanent in the Go client, so a foreign node with another authority would have ended calls that the next address could
serve. It is now a node's failure once a cluster is pinned.

Release 0.2.0 lacks the command. A router refuses such a node. The Go client accepts it while no address states an ID, and pins the first ID after the upgrade.
At first it pinned any ID, even a foreign node's while its own cluster was answering. The upgrade is a full stop, so an ID now counts only if no seed still lacks the command.

## Limits

- Without an explicit ID, a process that starts while only a foreign node answers takes that cluster. So does a Go client whose cluster runs 0.2.0 and is silent.
- A copy of the data directories has the same ID.
- The fault suite's raw connections do not check: waiting for a reply would keep their writes out of a paused node's backlog, which is a fault that it tests.
