# The front end's layers

## Problem

A model-written design review found that `respserver` had three jobs: 55 files, 7,530 lines, and one `Server` with 76 methods.

- It owned the RESP sockets.
- It was the database's entry point. `httpapi` imported it for access, budgets and execution. The two protocols shared
  their checks, but each had its own code to review a denial, admit, compress and submit (`forwardCommand` and `Access.Execute`).
- It served the routers' links.

It also ran inside a router, where 17 tests of `Config.Upstream` changed its behavior. There it built a gateway that carried no call.

The planned work touches all three jobs: HTTP through a router, many users on one link, replies that the engine writes to a link, and new commands.

## The packages

| Package | Job | Runs in a router |
|---|---|---|
| `frontend/service` | Access, admission, the memory budgets, and the submission of calls | Yes |
| `frontend/respserver` | Sockets, the RESP grammar, and replies in order | Yes |
| `frontend/httpapi` | HTTP and JSON. It imports only the service | It could |
| `frontend/nodebackend` | A node's `service.Backend`: its gateway, the confirmation of its state, `ADMIN` and the feed | No |
| `frontend/linkserver` | A node's end of the routers' links | No |
| `frontend` | `Node`, which assembles these and is the gateway loop's machine | No |

The linter enforces the direction of the imports.

## Decisions

None of the alternatives below was built or timed. They were rejected by reading the code.

**The 17 branches were of two kinds.** The plan was to replace all of them with one backend interface. That fitted ten: they ask how
the process reaches the cluster, and whether its control state can be trusted. The other seven are properties of the sockets: smaller
buffers and stricter accounting (four), the read budget, the end of blocked commands at a shutdown, and a section of `INFO`. A backend
method such as `IsRouter` would have kept those branches under another name. They became four settings of `respserver.Config`, each
named for its reason: `HasLittleMemory`, `SharesCores`, `IsOnlyAddress` and `DescribeProcess`.

**The node's backend is a package of its own.** The review proposed three packages. But the confirmation of the state, the queues of
`ADMIN` and the gateway exist only in a node. Inside `service`, a router would have had them as unused fields again.

**The backend returns typed results.** A router used to pass a node's reply to `LOSSES` through as RESP, which HTTP could not use.
Now it decodes the reply. The cost is that a router drops a field that it does not know, so a new field of `LOSSES` reaches routed
clients only once their router is upgraded. `TestParseLossesKeepsEveryField` fails if the decoder lacks a field of the same release.

**The service does not call the protocols' flush.** One option was a list of observers, which the service would call at the end of
`Advance` and at each new view. That hides the order of the calls, and ties the links to the service's loop, which they are to leave.
Instead `frontend.Node` makes the calls: `Advance` has three lines. The one registration that remains is `AddReadRevoker`, because a
revocation must reach the RESP pipelines while the state changes, before any flush.

**One submission path, in two steps.** `Access.PrepareCall` validates, authorizes, reviews a denial, admits and compresses.
`SubmitCalls` then takes any number of calls. A single blocking `Execute` for both protocols would cost RESP a channel and a goroutine
for each pipelined command. So RESP calls the two steps on its pooled commands, and `Access.Execute` calls them for a client that waits.

**A link sees its connection through an interface of six methods** (`linkserver.Conn`). It still starts as a RESP connection, because
routers of 0.4.0 log in and send `ROUTER` on the client port. It shares no other state with the RESP server. `Conn.Send` is safe on any
goroutine, so a writer other than the gateway loop can use it.

**`dispatchCommand` had the highest complexity in the tree, 34.** The split did not change that, because its branches are RESP's own.
It is now three steps that share one `loginCheck`: `parseArguments`, `startCommand` and `rejectCommand`. A new mode adds one case to the last.

## What changed in behavior

- HTTP compresses a write's values after its admission, as RESP does. It first did so in place too, which [corrupted a value that it sent twice](bugs/f357-http-value-compressed-twice.md). Its reads no longer record a parse stage, which RESP's never did.
- The loop writes the links' messages before it resumes the poller, where it did so directly afterwards.

## Measurements

The packages had no benchmark, so `BenchmarkRESP` and `BenchmarkHTTP` were added in package `frontend`, and also run on the parent commit.
Each figure is one request with a value of 1,000 bytes, against a mock leader. The old and new builds alternated three times on four
cores of a machine whose load average was 60. So the times can show only a large change, and the allocation counts are the evidence.

| | Before, µs | After, µs | Allocations before | After |
|---|---|---|---|---|
| RESP `PUT` | 6.9, 9.0, 7.9 | 7.7, 8.2, 8.1 | 0 | 0 |
| RESP `GET` | 3.5, 4.3, 4.0 | 3.6, 3.9, 3.9 | 0 | 0 |
| HTTP put | 22.7, 23.6, 25.4 | 22.8, 24.7, 22.2 | 74 | 73 to 74 |
| HTTP get | 23.4, 25.1, 20.7 | 21.1, 20.0, 20.4 | 69 | 68 to 69 |

The review estimated that the split would remove 300 lines. It added about 670, tests excluded: package comments, the documented
backend interface, accessors, and the import blocks of smaller files.
