# Refusing overload

## Problem

At twice the sustainable load, requests queued for seconds and ended in aborts. The targets are prompt refusals, 90% of the peak
goodput, bounded memory and no election. A burst, the backlog after a stall and a slow link must cause no refusal.

## Detection

`overload.Detector` looks for a queue whose lowest delay keeps rising, and then refuses while the delay is 100 ms above its
base. Two earlier findings survive only without their full figures:

- With 512 calls in flight per gateway, scheduling delay alone cut goodput to a third (276fae7).
- When one window without a rise ended the search, seconds of delay became the accepted base, because the leader sequences
  unevenly (fecd943).

## Goodput

Ten processes on one 32-core VM, `booking`, one run per row. The peak is a closed loop of 8,000 requests. Twice that is offered for
15 s, and goodput covers the last 10 s. No run had an election.

| Setting | Peak | Goodput | Refusal p50 / p99 (s) | Leader (GiB) |
|---|---|---|---|---|
| Generators and nodes share all cores | 137,000 | 72,000 (52%) | 0.39 / 1.9 | 1.7 |
| Nodes on 20 cores, generators on 12 | 146,000 | 97,000 (66%) | 0.31 / 1.1 | 2.1 |
| The same, refusing before compression, with 1,024 calls per gateway instead of 4,096 | 166,000 | 127,000 (77%) | 0.19 / 1.4 | 2.1 |
| The same, with the leader on two cores and without clients, and the other nodes on 20 | 129,000 | 122,000 (95%) | 0.19 / 1.2 | 1.5 |

The first row mostly measures the generators, which grow from 2 to over 7 cores. In the second, a profile showed 23% of the nodes'
20 cores in Zstandard: the gateway compressed every value and refused two thirds of them afterwards. Now the reader skips
compression while the gateway is refusing. The two changes of the third row were not measured apart. They do not affect the peak, so
its rise shows the noise between runs.

The guess that 9 × 4,096 calls in flight explained the delay of 0.3 to 0.4 s was mostly wrong: admitted writes still take 0.27 to
0.31 s. Two likely causes were not isolated. Detection takes four windows, which leaves a second of backlog. And admission is on or
off, with feedback that arrives one queue delay late. A limit on the calls in flight that follows the completion rate was not tried.
