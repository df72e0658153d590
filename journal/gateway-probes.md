# Leaving a gateway that lags

## Problem

Every replica is also a gateway. When one was paused, the monitor degraded within 25 ms, and the clients of the other eight hardly
noticed. Its own clients waited for their reply timeout: 2.5 s in the load generator and 6 s in the Go client. They are a ninth of
all clients, so the worst-window p99 of every pause was the timeout. No work on the server could change that.

A shorter timeout does not work. A reply may rightly take 2 s under `all` or half a second in a failover, and under overload every
client would reconnect and resend at once.

## Options

| Option | Verdict |
|---|---|
| `PING` on a second connection | Not built. It finds a pause, but not a gateway that is cut off from the leader |
| Send every late write through a second gateway too | Not built. It doubles the load exactly when the cluster is slow |
| **Compare gateways with a probe that reaches the leader** | Chosen. A slow cluster slows all probes, so nobody moves |

The probe is `OUTCOME` of a fixed ID, so the server is unchanged. A candidate must answer three probes in sequence while the current
gateway answers none. That rule scales with the round trip and needs no latency estimate.

Detection need not be instant. If a ninth of the clients stall for `D`, then 1% of a second's requests have waited about `D` − 90 ms.
Below 100 ms the stall vanishes in the p99, so probes start only after 40 ms.

## Measurements

Separate machines, `booking`, 60,000 connections, 90,000 writes/s. [Benchmarks](measurement-log.md#earlier-separate-machines) has later figures with
and without probes.

- First run with a replica paused for 3 s: worst-window p99 of 91 ms for all clients, and 83 ms for those of the other gateways.
- Healthy, three alternating runs: p99 was 95, 262 and 65 ms without probes, and infinite (11% refused), 98 and 188 ms with them. Steal
  on the leader was 0.1, 0.5 and 0.04 cores against 1.5, 0.07 and 0.9, and explains that order, so the cost of probes is not resolved.
- On these noisy machines, 3,000 to 9,000 connections moved in a healthy run of 8 s. Each move resends what was in flight.
- The Go client, on a local cluster whose node had just been paused, completed a write in 114, 118 and 102 ms.

## Wrong guess

"Random moves keep the clients spread." The leader's gateway never lags behind the leader, so clients arrived there and stayed. After
4 minutes it held 9,389 connections instead of 6,667, on the one node that has no capacity to spare. A client now returns to its first
address once that answers again. That also restores the spread after a rolling restart.

## Costs

- A write that is resent and then gets `CONFLICT` is reported as `UNKNOWN` ([go-client.md](go-client.md)). Moves make that less rare.
- A client with requests in flight sends up to 25 probes a second, on one more connection.
- Stock Redis clients do none of this. `quorate bench --no-probes` models them.
