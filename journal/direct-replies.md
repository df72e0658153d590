# Replies, streams and frames outside the leader's loop

**Problem.** At 250,000 writes/s the leader's loop was 95% busy, at 3.8 µs a write. A reply to a router was encoded in that loop, sent through the transport's link to its own node, and written by the
gateway loop, which served every router's socket in turn. Each batch also ran a whole pass of that loop, only to record its size. And every pass walked all streams with an unsafe entry six times.

## What changed

| Change | Gain by itself |
|---|---|
| Each link has a writer goroutine, to which the engine passes the unencoded reply batch. The accounts of a stream moved under a mutex | One hand-off and two copies fewer. Not timed alone |
| A stream that waits is *parked*, and looked at only when the log or the proof of the epoch advances | See below |
| Frames above 96 KiB are encoded on a queue of their own | 3.5 to 2.8 µs a write in the loop |
| The goroutine that prepares a batch zeroes the arrays of earlier ones, and a quiet stream's timeline is emptied | 2.8 to 2.3 µs |

The last two rows are single runs of `BenchmarkLeaderLoop` at 250,000 writes/s on four cores of a busy machine, so they are rough. The profile before them had 0.43 µs in framing and 0.28 in the zeroing.

On a quiet 32-core machine, three nodes and six routers served 266,000 to 270,000 writes/s to 9,000 connections in a closed loop. The loop was then 71% busy, at **2.7 µs a write**, which would allow 370,000/s.
Of that, 1.7 µs is sequencing and 0.3 the commit tracker. Replies no longer show. The aim of 2 µs needs a faster sequencer.

## State before reply

A router must have a control state before a reply that depends on it, such as a value with a new dictionary. The gateway loop's order used to give that for free.
Now a reply names the engine's state version, and its writer holds it until the loop has published that version. A fast path beside the old one would have needed no queue, but the two could overtake each other,
and a gap resets the stream.

## Parked streams

A stream stayed in the list for three reasons: its stage times, reads that await a proof, and the early record of a gateway with weak writes. All three change only a few times for each frame.
A heap of deadlines was planned too, but no stream has a deadline once replies are not paced.

The gain was smaller than expected. With 200 gateways at 30,000 writes/s, a profile of the benchmark still had 12 µs a write in the loop, on a busy machine. Only 0.9 of that is the parked list.
Each batch then has one request, and the rest is spread over the first touches of that stream's state. So the cost of many routers is their batches, and [the batching rule](batching-rule.md) still has to bound those.

## Not done

- The frames of compression shared the readers' queue, where 64 slow reads would have stopped the log. They now use the new queue too.
- Zeroing a pooled array at `Get` instead of `Put` would have needed no channel, but a pooled array would then keep its requests' payloads alive.
- The commit tracker touches a write when it is met and again for its receipt. That is 0.3 µs, mostly one cache miss, and was left alone.
