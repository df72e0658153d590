# Untrusted values and batches

**Problem.** Any user can speak a [router's link](router-gateway.md), and so send any bytes as a compressed value. The node decompressed each one, because a damaged value stopped
the feed for every consumer. That took 14% of the leader's CPU at 82,000 writes/s, and a model-written review found it unsafe too. It ran before authorization and with any table's
dictionary, so a user could train or probe another table's. A batch of 16 MiB could ask for hundreds of GiB of output.

| Option | Verdict |
|---|---|
| Decompress after authorization, with a limit for each batch | Not built. It keeps the CPU time |
| Treat a frame that fails to decode as the value itself | Not built. No reader would fail, but an encoder's bug would become a wrong answer in place of an error |
| **Check the header, and confine a failure to its row** | Chosen |

The header must state a size within the limits, and the frame may exceed it by 128 bytes at most. The full decode had missed the second rule: a frame padded with empty blocks
decodes well, and a `RANGE` counted it as one byte. A reader decodes into a buffer of the stated size, so appended frames cannot expand further.

| Reader of a damaged value | Result |
|---|---|
| `GET`, `RANGE`, `export` | An error; the last two name the key. Deleting the row ends it. For a backup, that needs a restore |
| The feed | The change has `error` and no value |
| A backup that drops a dictionary | Writes a damaged frame without a dictionary. It used to fail |
| Replicas, `verify`, the archive, restore, conditions | Never decompress |
| Dictionary training | Decodes only the 256 values of a round, after authorization and with that table's dictionaries, and skips a failure |

## The budget of the links

| Gap | Change |
|---|---|
| An operation of 4 bytes decodes to 120, so one message could take 480 MiB, uncharged | The header's counts are limited to those of a gateway's largest batch, and charged before the decode |
| The end of a link released its batches, which the leader still held. So did the reset of a batch with a higher stream number and a wrong epoch | The charges belong to the stream, until a reply or the leader's hold timeout |
| Each new router ID left a stream on the leader for 10 to 20 s | 8,192 for each node, shared by user and address, and counted for that time after the link's end |
| A link has no gateway that paces new scope texts, and a pass of the sequencer counted only keys. So one batch of `AWAIT`s could have it compile 500 texts at once | Each request, and each byte compiled, counts toward the pass's budget |

Streams, not users, take turns in the sequencer. So a user who opens many links gets more of a saturated leader.

## Which links are decoded

The fix of [F46](bugs/f46-undecodable-value.md) decoded every routed value again. On a quiet machine at 90,000 writes/s, the leader took 50 and 50 µs a write with that, and 42 and 41 without.

| Option | Verdict |
|---|---|
| An error in place of the row's value in `RANGE` and `export` | Not built. Every interface and client would change for a row that no honest program writes |
| Decode a sample | Not built. One value is enough to do the harm |
| **Trust the cluster's router certificate** | Chosen. The node asks for a client certificate only if the handshake offers the protocol `quorate-router`, so other clients notice nothing |
| **Trust a request without a user** | Chosen. The leader accepts it only in a cluster without users, where its sender may drop the table |

A router with another certificate, or without TLS in a cluster with users, is checked as before. The sizes in the header are always checked.
The common name must be `router`, because a company's authority also signs other servers' certificates.
